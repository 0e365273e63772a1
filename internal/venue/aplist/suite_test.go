package aplist_test

//suite:package quick virtual no-race
