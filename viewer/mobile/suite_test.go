package mobile_test

// Its test runs the compiler.
//
//suite:package full virtual
