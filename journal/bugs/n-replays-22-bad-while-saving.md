# N-replays-22: the status was bad while both origins saved a replay

Found in a long run of a small hall, on a busy machine.

**Cause.** An origin is ready only if its peer's disk could be taken away, so not while it saves. The status took that for a fault if it lasted for more than a moment.

**Mend.** An origin says if it is only saving what has just come, with no write failed or stalled. The verdict passes over that. `/readyz` and `can-stop` still wait for the disk.

`TestSavingIsNoFaultUnlessTheDiskStallsOrFails`, `TestOriginsThatAreOnlySavingAreNoTrouble`
