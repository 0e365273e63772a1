package net_test

//suite:tree quick cores=2
