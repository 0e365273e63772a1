package locations_test

//suite:package cores=2 takes=1m
