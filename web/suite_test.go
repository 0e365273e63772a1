package web_test

//suite:tree quick cores=2
