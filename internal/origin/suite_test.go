package origin_test

//suite:package takes=2m
