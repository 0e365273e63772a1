package attack_test

// The product runs in processes of its own, which the race detector would not see.
//
//suite:package own-process no-race takes=50s -slow
