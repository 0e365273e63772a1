package camera_test

//suite:tree quick cores=2
//suite:package full own-process cores=2
