package scenario_test

//suite:tree quick virtual no-race
