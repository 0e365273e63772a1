# T44-3: a move to a store that had been used before lost drains and revocations

An independent test of the move found it, with an etcd that a trial venue had used. A revoked ticket got in.

**Cause.** The copy was compared with the store by versions, which counted the writes of different histories.

**The fix is now [a refusal](T50-2-move-during-a-rollback.md).** What follows was replaced. A move writes the copies above the store's records, and leaves a note of itself. Those records are emptied only if the store's last epoch is before the copies'. Otherwise both are kept, so a trial venue's drain can appear.

**The first version always emptied them (T49-4).** Another independent test showed that an old disk, or a move during a rollback, then emptied the live store. `TestACopyFromBeforeAMoveEmptiesNoStore`

The same test left two leads, which were mended from reading. A controller waited for an absent one though the move was over: now only the newest copy says whether it is.
And a drain was lost when an outside etcd was wiped at once: a controller's copy now has a record before it is confirmed (`TestTheCopyHasARecordBeforeItIsConfirmed`).

**Test.** `TestAMoveToAUsedStoreIsRefusedWithStepsThatWork`.
