# T54-1: a restore dropped drains and revocations that were in the backup

An independent test lost the three servers, and restored them by the manual. The encoder's machine had been off while the last changes before the backup were made. A revoked ticket then played.

**Cause.** That witness refilled the new store, and the restore took whatever the store had for newer than the backup.

**Fix.** For each ticket the later call stands, by the dates that both lists already have. A store notes the drains that it has itself confirmed. Any other gives way to a backup's higher version.

**That first missed a store from older disks (T54-6),** whose notes were last week's. A note and a backup now have dates, which decide within one history. `TestABackupsDrainOverrulesAnOlderDisk`

[Dates in the records](T58-1-copies-of-two-histories.md) have since replaced the notes.

**Tests.** `TestABackupOverrulesAWitnessThatIsBehindIt`, `TestABackupsDrainOverrulesAWitnessThatIsBehindIt`
