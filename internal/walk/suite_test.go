package walk

//suite:package quick virtual no-race
