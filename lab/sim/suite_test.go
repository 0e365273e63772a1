package sim_test

//suite:tree quick virtual no-race own-process
