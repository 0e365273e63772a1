package moment_test

//suite:tree quick virtual no-race
