# N-controllers-2: a proof that was left behind vouches for a snapshot of the volume

## How it showed

It is [N-controllers-1](n-controllers-1-proof-left-behind.md) with the disk put back by a snapshot of its volume. It needs all of these: a run that cannot see the note, a snapshot from after the last run that could,
no restart of the machine, one controller that has been down since the snapshot, and the third away now. Drains, and plans that no reachable link has seen, are then lost with no alert.

## Cause

The disk and the note are then, bit for bit, what they would be if that run had never been. So is the other controller's disk.

## Fix

The run that cannot see the note must leave its trace elsewhere: on the other controllers (`core/controller/rejoin/incarnations.go`). A process that finds no note draws a higher number, its incarnation, and
sends it with each survey. The others keep it in their own notes, pass it on, and believe no proof of an earlier one. The new incarnation takes part only once every majority has a member that was told.

`kestrel resume` goes on without a controller that cannot be told. There time takes the place of the message. The new incarnation first calls for 14 s, and each note shows whether its processes have been
stopped for over 12 s. A majority needs one member that has had no such stop, and that one was running when it was called.

This also covers a controller that was killed as it started, whose note has no time of its folder, and one that has run on another machine.

| Other designs | Why not |
|---|---|
| Refuse to run without the note | A restart of the machine looks the same, unless the disk says which boot wrote it, and an empty disk says nothing. |
| The kernel's keyring, System V memory, an abstract socket | Each belongs to a user or a namespace, as `/dev/shm` does, and none reaches another machine. |
| The mount's unique ID | The unit's sandbox mounts anew for each process, and some file systems roll back while mounted. |
| A mark in Raft's log | A controller that answers but has no running replica takes no entries. |
| Notes that simply expire | Every start without a note would wait, and one controller's long stop would need an operator. |

## Cost

Availability. While one controller is away, a majority whose processes were *all* stopped for over 12 s waits for it, or for `kestrel resume`. It may from 10 s on, since a note can add a second at each end of a stop.
After a restart of its machine, a controller obeys `kestrel resume` no sooner than 14 s after its start. It also stays out, though the others plan, while it is cut off from too many to tell them. Surveys have a query and two more fields, which v0.3.0 passes over.

What is left is [N-controllers-3](n-controllers-3-machine-snapshot.md).

## Tests

`TestAProofFromBeforeARunWithoutItProvesNoSnapshotOfTheVolume`, `TestAProofFromAStartThatWasCutShortProvesNoBackup`, `TestAControllerRemembersThatAnotherHasRunWithoutItsProof`, and
`TestNoMajorityBelievesANoteThatWasLeftBehind`, which tries every set of controllers that may be told. `TestAProofOutlastsALongStopBesideAControllerThatHasRun` holds the cost down.
In the random faults, a good majority may ask for `kestrel resume` in place of planning only if the test's own clock shows a long stop of every member, and it gives that reason.

## Attacked

An independent review **broke it on five controllers.** Two of them run without their notes at the same time, and the fifth does not hear. Each counted the other as told, but had told only the new note. Both volumes are then
rolled back, which is a minority, and the two old notes and the fifth are a majority in which nobody knows. Now, while any controller is untold, another new incarnation counts as untold too. That costs nothing
where a majority plans and is reached. With one of five off and two machines restarted, `kestrel resume` now waits the 14 s. `TestTwoNewIncarnationsDoNotVouchForEachOther` shows it.

It also found **a wait that was not recorded.** A new note had no time, and so showed a long stop until its first commit. If one controller died just as all three came back from a power cut, the other two
needed an operator. A note now has the time of its making (`TestANewNoteHasHadNoLongStop`). A rolling upgrade of real controllers from v0.3.0 held, and so did one controller alone, and five restarting their machines in turn with one dead.

The simulation knew nothing of incarnations, and now has them, with the notes, the long stops and `kestrel resume`. `TestNoRollbackBehindAHiddenNoteLosesAnEntry` plays random hidden runs and rollbacks on it, and
`TestEveryMutantOfTheIncarnationsIsCaught` takes four rules out in turn. The simulation cuts a controller from all others or from none.

The random faults excused a long stop for the rest of its round, though the rule forgets it at the next commit. They now excuse it only until that replica has caught up. Their 9 s are the 10 s above, less a second for a process to start.
