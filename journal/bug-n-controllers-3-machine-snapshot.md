# N-controllers-3: a snapshot of a whole machine brings its proof back

## How it showed

By reasoning about [N-controllers-2](bug-n-controllers-2-volume-snapshot.md), and then on real processes. c2 is down or cut off. A snapshot is taken of c0's machine, with its memory. c0 and c1 store a drain.
c1 goes away, c0 is put back, and c2 returns. The two go on without the drain, and with no alert.

## Cause

Take a second world, in which c1 failed at the moment of the snapshot, c0's machine stood still, and no drain was stored. c0's disk and memory are the same in both, and c2 has heard the same: nothing. The links know
nothing of a drain that no plan has carried. So c0 and c2 must do the same in both. In the second, only one controller has failed, and two replicas that have never stopped elect a leader, as Raft does. To wait
there is to need all three after any pause or cut. A counter that a hypervisor raises at each restore would tell the worlds apart, but few give one to programs.

Two runs leave the same state with only the volume rolled back, since they tell nobody of themselves. One is of v0.3.0, which would run on an empty disk if it could not read this version's store.
The other is one that `kestrel resume` let go on without a controller that was cut off, and not off as the command demands.

## What was tried

The part that clocks can show is mended. A note has the wall clock beside the time since boot, so a machine whose clock is set right after the restore has had a long stop. If c2 has had one too, the two wait.
That covers a run of v0.3.0 as well, if it and the rollback took over 12 s. A link that has seen a later plan, or a log that shows that c0 once held more, also stops them.

## Cost

None beyond N-controllers-2's.

## Tests

`TestBugASnapshotOfAWholeMachineShowsInItsWallClock` passes. `TestBugASnapshotOfAWholeMachineLosesNoDrain` is marked as expected to fail.
