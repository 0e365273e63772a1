package layout_test

//suite:tree quick cores=2
