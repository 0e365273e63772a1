package decode_test

//suite:package full cores=4
