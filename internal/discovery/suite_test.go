package discovery_test

//suite:tree quick cores=2
