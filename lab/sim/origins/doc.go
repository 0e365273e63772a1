// Package origins is a test: two or three origins' real catalogs, and two links' real directories, meet seeded orders
// of puts, cuts and withdrawals amid crashes, cuts of the network, clock jumps, and disks that are empty, old, full,
// hung, unreadable or damaged. The judge checks that nothing confirmed is lost, that nothing withdrawn is back, and
// that no name has two contents. Each run then ends with uploads that are given up, one that is finished just as the
// network is cut, rival encoders, or a segment that is damaged everywhere.
//
// With controllers (controllers_test.go), three keepers of the log stop, fill up and lose their disks too. No origin may then offer what was
// confirmed as withdrawn before it started, whoever else has forgotten that. Those runs end with power cuts that leave servers off.
//
// A season (season_test.go) has operators who repeat cuts, upload light and heavy clips, and restore backups, with stores at
// their limits. A plain model (model_test.go) says which deletions those allow, and what fans must be shown in the end.
//
// Disks and connections are models: a file is written whole or not at all, and news arrives in order. The real ones are
// tested in package origin.
//
//	make simulate                                                              # thousands of seeds, then the mutants
//	go test ./lab/sim/origins -run Order -first 17 -seeds 1 -v     # one seed, with its story
package origins
