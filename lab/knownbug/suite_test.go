package knownbug_test

//suite:tree quick cores=2
