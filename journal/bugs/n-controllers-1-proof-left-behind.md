# N-controllers-1: a proof that was left behind vouched for a backup

## How it showed

An independent review of [D1](d1-old-disk.md) stopped a controller, backed its disk up, and ran it once where it could not see its note in `/dev/shm`. That is what a rollback to v0.3.0 does, or a start
as another user. It stored a drain. With the backup put back, it went on beside a controller that had been down, without the one that had the drain.

## Cause

A process that cannot see the note neither updates nor removes it. The note still fitted the backup.

## Fix

The note also has the change time of `data/etcd`. Every start replaces that folder, and no program can set the time, so no copy of the files fits. While the replica itself replaces the folder the note has no time,
so a kill just then costs no proof. A process that cannot write its note no longer uses it.

A start also removed the notes of other controllers whose folder had the same name or could not be seen, as in containers on one machine. It now spares those of its cluster.

## Cost

A change of that folder's owner, mode or label counts as a restart of the machine. A snapshot of the volume keeps the time, and a note that a kill has left with no time fits a copy of the files too: see [N-controllers-2](n-controllers-2-volume-snapshot.md).

## Tests

`TestAProofFromBeforeARunWithoutItProvesNoBackup` and `TestControllersInContainersOnOneMachineKeepEachOthersProofs`.
