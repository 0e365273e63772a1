# T55-1 to T55-7: faults in and beside the naming of histories

An independent test of [that mend](T50-2-move-during-a-rollback.md) and of [the restore's](T54-1-restore-beside-a-stale-witness.md) found them. T55-1, T55-2 and T55-5 came with those mends.

| Id | Fault | Cause | Mend |
|---|---|---|---|
| T55-1 | After a move, a rollback with the old file and an upgrade, newer drains and revocations were lost | The history had forked under one name | A store that was led after the copy's, and lacks some of its records, is refused. `TestACopyOverwritesNoStoreThatWasLedAfterIt` |
| T55-2 | A restore after a move undid newer drains | The notes of confirmed wishes stayed behind | What a controller's copy brings counts as confirmed, at one more write each. `TestARestoreAfterAMoveUndoesNoNewerDrain` |
| T55-4 | A foreign copy overwrote a store that had moved once | The check went by the version of the history's name | It goes by the records. `TestACopyFromBeforeALossOverwritesNothingThatWasConfirmedSince` |
| T55-5 | A foreign copy held up every controller | The newest copy was chosen by epoch, across histories | A controller ignores the copies of other histories. `TestAForeignCopyHoldsUpOnlyItsOwnController` |
| T55-7 | After the mend of T55-2, old disks' drains outranked a backup's | They counted as confirmed now | They have their copy's date. `TestABackupOverrulesAnOlderCopy` |

T55-3 and T55-6 were mended by [dating each wish](T58-1-copies-of-two-histories.md), which also replaced the mends of T55-2 and T55-7.
