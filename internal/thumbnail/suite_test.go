package thumbnail_test

//suite:tree quick cores=2
