package planner

//suite:package quick virtual no-race
