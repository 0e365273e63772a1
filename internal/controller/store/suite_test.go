package store_test

//suite:package cores=2 takes=40s
