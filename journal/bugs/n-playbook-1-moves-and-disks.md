# N-playbook-1: a move could take another node's disk, or leave the only copy of a replay behind

An independent test of moves gave both as leads, from reading.

## Cause

A machine has one unit and one folder for each role. If c1 moved to the machine that c2 was leaving, the playbook took c2's process for c1's, and c2 for a node that had not moved. It would have started a second c2, and put c1's keys on c2's disk.

It asked `can-stop` only of an origin that ran on its last machine. One that had stopped was moved unasked, though nobody could tell what only its disk had.

## Fix

Both are refused before any node is touched. An origin whose unit is disabled is moved, since either the operator has given it up or an earlier run has asked. So is one whose machine cannot be reached, with a warning: its disk stays as it is.

## Test

`TestNodesAreAddedMovedAndRemovedWhileFansWatch`, in `make test-install`.
