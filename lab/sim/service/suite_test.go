package service_test

//suite:package full takes=1m -slow
