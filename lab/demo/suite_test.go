package demo_test

//suite:package own-process cores=2 -slow
