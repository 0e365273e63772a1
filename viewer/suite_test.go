package viewer_test

//suite:tree quick cores=2
