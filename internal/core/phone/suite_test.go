package phone_test

//suite:package takes=1m -slow
