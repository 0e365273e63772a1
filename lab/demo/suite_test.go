package demo_test

// A hall, its encoders and a browser take one and a half cores, and stall in a lane that is shared.
//
//suite:package own-process takes=30s -slow
