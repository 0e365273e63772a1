package cache_test

//suite:package full cores=4 takes=70s
