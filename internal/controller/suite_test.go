package controller_test

//suite:package own-process cores=1.3 -test.parallel=2
