package main_test

//suite:tree quick cores=2
