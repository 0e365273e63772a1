package hls_test

//suite:tree quick virtual
