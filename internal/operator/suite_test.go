package operator_test

//suite:tree quick cores=2
