package edge_test

//suite:tree quick cores=2
//suite:package full cores=4 takes=40s
