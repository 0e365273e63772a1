package phone_test

//suite:package -slow
