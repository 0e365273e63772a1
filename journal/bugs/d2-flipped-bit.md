# D2: one flipped bit on one disk spread to all controllers

## How it showed

After a restart of all three, the wrong link was drained, a drain was lost, or all said that they were ready and never planned.

## Cause

etcd's database has no checksum, and a returning replica copies another's. A bit in the applied index made a stale log look the best. And a claim that had landed was
taken for failed if the stored plan could not be read, for ever.

## Fix

Every commit of the database now includes one checksum of all its revisions and its applied position (`store/checksum.go`). It is checked when a disk is read and when a copy is received,
and a disk that fails counts as empty. A new database is built from only what the checksum covers, so etcd's other records cannot carry damage. A running replica stops if a revision changes under it.

A checksum in each value would have missed a record that is hidden, or an applied index that is off by one, and would have changed the format. A page that points to itself is refused before
bbolt follows it, and so is an entry of the log whose kind is wrong, since etcd's checksum leaves the kind out. A claim that cannot read its plan goes on with no grants, and reports a loss.

## Cost

A CRC-32C of the database, which holds a few seconds of plans, at each of its commits. A second field of etcd's that is not exported. A store of v0.3.0 is taken on trust once.

## Tests

The three `TestOneFlippedBit...`, and those in `store/checksum_test.go`. `TestNoFlippedBitIsBelieved` held with `-flips 20000`. `TestTheStoreOfVersion030IsRead` reads a folder that
that version wrote. `TestRandomFaults` flips bits.

## Attacked

An independent review found no way past the checksum, and saw its tests fail without it. Since D4 the tests' last call made no entry in the log, so the altered disk was no longer the best. It now names a version, and does.
