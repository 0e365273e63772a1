# N-controllers-3: a snapshot of a whole machine brings its proof back

Drains are now kept by [witnesses](../witnesses.md), and "Why the rest cannot be mended" below was wrong about them. What is left is [N-controllers-8](N-controllers-8-snapshot-loses-plans.md).

## How it showed

By reasoning about [N-controllers-2](n-controllers-2-volume-snapshot.md), and then on real processes. c2 is down or cut off. A snapshot is taken of c0's machine, with its memory. c0 and c1 store a drain.
c1 goes away, c0 is put back, and c2 returns. The two go on without the drain, and with no alert.

## Cause

Take a second world, in which c1 failed at the moment of the snapshot, c0's machine stood still, and no drain was stored. c0's disk and memory are the same in both, and c2 has heard the same: nothing. The links know
nothing of a drain that no plan has carried. So c0 and c2 must do the same in both. In the second, only one controller has failed, and two replicas that have never stopped elect a leader, as Raft does. To wait
there is to need all three after any pause or cut. A counter that a hypervisor raises at each restore tells the worlds apart, but few give one to programs.

Two runs leave the same state with only the volume rolled back, since they tell nobody of themselves. One is of v0.3.0, which would run on an empty disk if it could not read this version's store.
The other is one that `kestrel resume` let go on without a controller that was cut off, and not off as the command demands.

## What was tried

The part that clocks can show is mended. A note has the wall clock beside the time since boot, and a disk is unproven from the moment that the two part by over 2 s until its replica next commits.
So a machine whose wall clock is set right after the restore waits. If both clocks move, it has had a long stop, and if c2 has had one too the two wait.
That covers a run of v0.3.0 as well, if it and the rollback took over 12 s. A link that has seen a later plan, or a log that shows that c0 once held more, also stops them.

### The hypervisor's word: kept

| Signal | Finding |
|---|---|
| The generation counter in `/dev/vmclock0` | Used. It changes before the machine runs again, and not at a pause or a live migration. Firecracker gives it. |
| The disruption marker in the same device | Used where there is no generation counter. QEMU's `-device vmclock` raises it whenever it loads a machine, so at a live migration too. |
| The kernel's log line on a new VM generation ID | Not tried. Like the uevent, it comes after the machine runs again, and a service needs a privilege to read it. |
| The uevent `NEW_VMGENID=1` | Linux 6.8 has it, and 6.9 took it out. It comes some time after the machine runs again, when the replica may have voted, and a process that is down misses it. The ID itself is not shown to programs. |
| `/sys/firmware/qemu_fw_cfg` | It has the page that QEMU's firmware loads the ID from at boot. We found no promise that this follows a restore, and did not try it. |

A note has the counter. A process whose counter changes sends nothing more to Raft's other members, writes nothing more to its log, answers no survey, and exits at its next write. The next one takes up no note, as after a boot.
Unlike the clocks, this also stops a replica that was running in the snapshot.

**No real restore was tried:** a file stood in for the device. With real processes, one controller was paused and another killed. If the counter had changed when the first woke, it exited within 0.9 s on busy cores, and no plan
was made until the killed one was back (6 of 6 runs, half as the leader). If it had not, plans came within 1.6 s (6 of 6). Under systemd 252 the unit started with no device, with one that it could not read, and with
one that it could, and was restarted after a change. The udev rule has met no real device.

### Links as witnesses: taken out

A drain was confirmed only once most of the venue's links had named a plan made after it. No controller claimed an epoch, or resumed without another, until it had heard most links.
The links' signed plans served as the marks, so the wire did not change. The links did not yet sync each mark, which could only have added to the cost. With three controllers and five links:

| | Without | With |
|---|---|---|
| The snapshot is put back at once after a drain, with three links up | drain lost, 3 of 3 runs | kept, 3 of 3 |
| Median time to confirm a drain, in three runs of 11 | 20 to 37 ms | 766 to 864 ms |
| Gap between plans when the leader is killed, all links up | 0.54 to 0.70 s | 0.53 to 0.57 s |
| The same with two links up, in two runs | a plan within 0.6 s | **none in the 30 s watched** |
| A drain with two links up | confirmed | **refused** |

So it works, but with half of the links down or not yet started, one controller's crash ends all plans. Every fan on the other links then stays at the lowest rung, which breaks promise 5 for ordinary faults.
Of ten existing tests that were run, eight failed, each on a drain that was never confirmed. `TestOneOldDiskLosesNothingWhileAnotherControllerIsAway` is one.

### Why the rest cannot be mended

With no signal from the machine, only a third party can tell the two worlds apart: a link, an origin or c2. Say that a drain needs W of N such witnesses, and a new leader must hear R. They are sure to meet only if W + R > N.
Promise 5 holds for a fan with one live path, so a leader must make do with one link, and with either controller dead. Then W = N: no link could be drained, or used again, while any link is down. That is when
operators drain, and it is also the case in the marked test, where none is up. To let each link witness only its own drain has the same gap, since a link is drained to be worked on, and may be off or get a new disk.
To require all controllers for a drain is to give up drains at the loss of one. Each of these trades a loss that takes a restored snapshot and two more faults for a refusal at one common fault.

To replay c1's drains when it returns would not mend it either. Until then plans use the link and the status denies the drain, and c1 may never return.

## Cost

A machine that is saved and restored counts as restarted even if it never ran in between, where the hypervisor counts restores. So does one that is migrated live, if there is only a disruption marker.
With the device, a replica reads it three times for each write of its log.

A step of a controller's wall clock counts as a restart of its machine until its replica next commits. One that runs in a majority does that within about a slot. One that is stopped or cut off does not,
even while the others plan, and if one of those two then dies the rest wait.

## Tests

`TestASnapshotOfAWholeMachineShowsInItsWallClock`, `TestASnapshotOfAWholeMachineShowsAsALongStop` and `TestTheClocksTellASnapshotFromAStop` pass.
So do `TestASnapshotOfAWholeMachineShowsInItsGeneration`, `TestARestoreEndsAProofAndWhatItsMemberAcknowledges` and `TestAReplicaThatWaitsEndsAtARestore`. `TestASnapshotOfAWholeMachineLosesNoDrain` is marked as expected to fail.

## Attacked

An independent review found that more could be mended. A jump of the wall clock counted only as a long stop, which one controller that was merely cut off outweighs. But a process's stop moves both clocks alike,
and a restore moves one, so the jump now voids the proof by itself, and from 2 s on.

The argument holds for the rest. A link's saved plan and c2's memory of c0's position are both used already, and neither moves in the failing case: no plan has carried the drain, and c2 has heard nothing since the snapshot.
To confirm a drain only once a link has saved it would fail when that link is the one that is away. A majority of links would not, but then no drain could be confirmed before the links are up,
and every election, not only a return, would have to wait for such a majority. What remains, where no hypervisor counts restores, is a machine whose clocks have not parted when it is asked, and one whose running replica
is put back beside another that still runs, since neither then asks anything.

A second review found the cost understated: it was said to arise only from a step while there is no majority. `TestAStepOfAStoppedControllersClockEndsItsProof` shows the wait after a step while plans flow.
`TestStepsOfTheWallClocksStopNoPlansAndLoseNothing` passes with the mend, but it brings every controller back, and so never needs a proof.

A third review checked the offsets against the published structure and the sources of Firecracker, QEMU and Linux's driver, but had no real device either. It found that a restored leader still
[wrote to its log](n-controllers-6-a-restored-leader-wrote.md), that [a count of zero passed for none](n-controllers-7-generation-zero.md), and that QEMU's device was passed over, though it shows a restore.
All three are mended. It agrees that nothing can close the rest, on a machine that gives no signal.
