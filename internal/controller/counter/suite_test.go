package counter_test

//suite:tree quick cores=2
