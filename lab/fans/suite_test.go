package fans_test

// The product runs in processes of its own, which the race detector would not see.
//
//suite:package own-process no-race cores=2 takes=30s
