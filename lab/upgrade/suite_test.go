package upgrade_test

// The product runs in processes of its own, which the race detector would not see.
//
//suite:package no-race cores=3 takes=240s
