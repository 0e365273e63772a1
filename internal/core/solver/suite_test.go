package solver_test

// The solver shares its work among goroutines.
//
//suite:tree race own-process
