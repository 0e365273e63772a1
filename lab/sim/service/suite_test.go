package service_test

//suite:package full -slow
