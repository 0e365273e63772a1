# N-lab-5: a test's proxy could not listen on the port that had been found free for it

## How it showed

`TestBugARewoundViewingPlaysOnPastLostFootage` failed once in `make test`, as it set up, with "address already in use".

## Cause

The proxy between two nodes had `freeport` try a port and close it, and then listened there itself. What held the port in between was not found.

## Fix

The proxy never needed its port beforehand, so it now takes one from the kernel as it listens. Nodes do need theirs beforehand, and could still meet the same fault.

## Cost

None.

## Tests

Every test of `lab/fans` that has such a proxy. None reproduces the fault.
