package venue_test

//suite:package quick virtual no-race
