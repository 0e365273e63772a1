package controller_test

// Under the race detector a hall of three takes one core. Tests with larger halls declare a lane, and play one at a time.
//
//suite:package own-process cores=2 takes=15s -test.parallel=2
