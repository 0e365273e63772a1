package console_test

//suite:package takes=40s
