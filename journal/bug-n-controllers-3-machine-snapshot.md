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

The part that clocks can show is mended. A note has the wall clock beside the time since boot, and a disk is unproven from the moment that the two part by over 2 s until its replica next commits.
So a machine whose wall clock is set right after the restore waits. If both clocks move, it has had a long stop, and if c2 has had one too the two wait.
That covers a run of v0.3.0 as well, if it and the rollback took over 12 s. A link that has seen a later plan, or a log that shows that c0 once held more, also stops them.

## Cost

A step of a controller's wall clock counts as a restart of its machine until its replica next commits. One that runs in a majority does that within about a slot. One that is stopped or cut off does not,
even while the others plan, and if one of those two then dies the rest wait.

## Tests

`TestBugASnapshotOfAWholeMachineShowsInItsWallClock`, `TestBugASnapshotOfAWholeMachineShowsAsALongStop` and `TestBugTheClocksTellASnapshotFromAStop` pass. `TestBugASnapshotOfAWholeMachineLosesNoDrain` is marked as expected to fail.

## Attacked

An independent review found that more could be mended. A jump of the wall clock counted only as a long stop, which one controller that was merely cut off outweighs. But a process's stop moves both clocks alike,
and a restore moves one, so the jump now voids the proof by itself, and from 2 s on.

The argument holds for the rest. A link's saved plan and c2's memory of c0's position are both used already, and neither moves in the failing case: no plan has carried the drain, and c2 has heard nothing since the snapshot.
To confirm a drain only once a link has saved it would fail when that link is the one that is away. A majority of links would not, but then no drain could be confirmed before the links are up,
and every election, not only a return, would have to wait for such a majority. What remains is a machine whose clocks have not parted when it is asked, and one whose running replica
is put back beside another that still runs, since neither then asks anything.

A second review found the cost understated: it was said to arise only from a step while there is no majority. `TestAStepOfAStoppedControllersClockEndsItsProof` shows the wait after a step while plans flow.
`TestStepsOfTheWallClocksStopNoPlansAndLoseNothing` passes with the mend, but it brings every controller back, and so never needs a proof.
