# N-deploy-1: the night in an installed venue failed now and then, on stalls in its first seconds

## How it showed

`TestANightInAnInstalledVenue` allows no stall. With four copies on four cores, 4 of 8 runs had stalls of up to 358 ms, all before its first step.

## Cause

A phone plays its first part as soon as that is whole, so for a moment it has only 200 ms in hand. The test's 42 phones are one process, and make 84 handshakes just then. Under the race detector, on busy cores,
those kept the process from reading video for longer than that. On the same busy cores at the same time, 3 of 4 starts had stalls with the detector, and none of 4 without it.

## Fix

`make test` builds `deploy` without the detector, as it does `lab/fans` and `lab/attack`: the nodes are other processes, which it never saw. The test is unchanged.

## Cost

The phones of this one test are no longer checked for races. Those of `viewer` and `lab/demo` are. Cores that are busy enough can still fail it.

## Tests

The test itself.
