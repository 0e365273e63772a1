package trust_test

//suite:tree quick cores=2
