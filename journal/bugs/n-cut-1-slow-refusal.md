# N-cut-1: a cut of footage that had gone took 5 s to be refused

Found by the last check of v0.5.0, in the night `ManyDrops`. It seemed to come of an origin being away, but refusals were slow with both up too.

A cut waits until the origin that it has chosen has the end of the play. If none had any of the play, none was chosen, and that empty origin never got it. So the cut waited its whole time for pictures that had come minutes ago.
It now goes by all that the origins hold. With an origin away, a refusal still waits 1 s for that one, which may be restarting and have the footage.

The night passes unchanged on the check's seed, in 294 s where it had failed in 989. `TestACutOfFootageThatHasLeftTheWindowIsRefusedAtOnce`
