# N-lab-5: a test's proxy could not listen on the port that had been found free for it

## How it showed

`TestARewoundViewingPlaysOnPastLostFootage` failed once in `make test`, as it set up, with "address already in use".

## Cause

`freeport` tried a port by listening on it, and kept processes from starting meanwhile, since a new process has a copy of every socket for a moment. But the first time that a Go program starts a process,
it makes a trial clone of itself, which takes no lock. The test has two halls side by side: one started its first node while the other tried a port, and the clone kept that socket listening.
A program that does only this met the fault in 82 of 500 runs, and in none of 500 when it had started a process before.

## Fix

`freeport` no longer listens. It binds a socket to the port and keeps it until the test ends. The kernel refuses the port to any other holder, and lets the node listen beside that socket or a copy of it.
A hall on loopback, as `make up` has without root, now holds its ports in the same way. It had let go of ports from the kernel's own range, which any program could take before a node listened, or while it was down.

A node that runs inside a test's process has the same trouble when it restarts just as another test starts ffmpeg. So stopping it now waits until its port refuses connections.

The proxy never needed its port beforehand, and takes one from the kernel as it listens.

## Cost

None.

## Tests

`TestAPortIsFreeThoughAProcessStartsAsItIsChosen` failed in 5 of 5 runs before. `TestAPortIsHeldByOneAndServesAgainAfterARestart` holds the kernel to what this relies on.
`TestANodeListensAgainThoughACopyOfItsSocketLingers` has the restart.
