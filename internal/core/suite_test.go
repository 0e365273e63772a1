package core_test

// Pure code has no clock, and the race detector would only slow it down.
//
//suite:tree quick virtual no-race
