package record_test

//suite:tree quick cores=2
