package logbook

//suite:package quick virtual no-race
