package deploy_test

//suite:package own-process cores=2
