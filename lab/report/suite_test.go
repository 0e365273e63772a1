package report_test

//suite:tree quick virtual no-race
