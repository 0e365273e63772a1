package replaystore_test

//suite:tree quick cores=2
