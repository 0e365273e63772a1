// Package elections is a test: a seeded, deterministic hall in which the real leadership, intake, solver, ledger and
// phone meet random delay, loss, duplication, pauses, cuts and restarts, while promises 1 to 4 are checked after
// every step. Each process has a clock of its own, with its own zero and speed.
//
// The store is a model: one linearizable value, whose calls and answers are delayed, lost and repeated. So is the
// link's sending. etcd and real disks are tested with real processes, in package controller.
//
//	make simulate                                    # thousands of seeds, then the mutants
//	go test ./lab/sim/elections -run Promises -first 17 -seeds 1 -v   # one seed, with its story
package elections
