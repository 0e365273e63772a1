# N-controllers-2: a proof that was left behind vouches for a snapshot of the volume

## How it showed

It is [N-controllers-1](bug-n-controllers-1-proof-left-behind.md) with the disk put back by a snapshot of its volume. It needs all of these: a run that cannot see the note, a snapshot from after the last run that could,
no restart of the machine, one controller that has been down since the snapshot, and the third away now. Drains, and plans that no reachable link has seen, are then lost with no alert.

## Cause

The disk and the note are then, bit for bit, what they would be if that run had never been. So is the other controller's disk.

## What was tried

The folder's change time mends it for copies of files. Nothing that the two controllers can read tells this case from a plain restart, so the only mend is to accept no proof at all, and to need an operator
for every crash of a process while a controller is away. It is open. `docs/controllers.md` says to remove the note when a volume is rolled back.

## Cost

None.

## Tests

`TestBugAProofFromBeforeARunWithoutItProvesNoSnapshotOfTheVolume` is marked as expected to fail.
