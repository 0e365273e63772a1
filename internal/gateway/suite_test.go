package gateway_test

//suite:tree quick cores=2
