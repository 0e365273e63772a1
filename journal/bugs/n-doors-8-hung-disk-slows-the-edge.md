# N-doors-8. A replay on a hung disk dropped live fans to the lowest rung

**Found by** an independent test of the disks. One fan's tap put four others on rung 0 for good.

**Cause.** A segment that waited for an origin's disk counted as behind, and one in four makes an edge slow.

**Mend.** A replay's segment counts only once it has begun to come. Origins send first parts first, so a slow backhaul still shows.

`TestAReplayOnAHungDiskCostsTheCamerasNothing`
