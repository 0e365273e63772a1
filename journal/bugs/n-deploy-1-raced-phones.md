# N-deploy-1: the night in an installed venue failed now and then, on stalls in its first seconds

## How it showed

`TestANightInAnInstalledVenue` allows no stall. With four copies on four cores, 4 of 8 runs had stalls of up to 358 ms, all before its first step.

## Cause

A phone plays its first part as soon as that is whole, so for a moment it has only 200 ms in hand. The test's 42 phones are one process, and make 84 handshakes just then. Under the race detector, on busy cores,
those kept the process from reading video for longer than that. On the same busy cores at the same time, 3 of 4 starts had stalls with the detector, and none of 4 without it.

## Fix

`make test` runs this test first and alone, with every core, as it did before there were lanes. The test is unchanged. A first mend took the race detector off `deploy`: a review put it back,
since without it the test is less strict.

## Cost

`make test` takes about 50 s longer. Cores that other work keeps busy can still fail it.

## Tests

The test itself, with the detector. On eight cores of its own, 5 of 5 whole runs passed, and 25 of 25 of its start alone. On four of its own, 20 of 20 starts passed.
