# T44-3: a move to a store that had been used before lost drains and revocations

An independent test of the move found it, with an etcd that a trial venue had used. A revoked ticket got in.

**Cause.** The copy was compared with the store by versions, which counted the writes of different histories.

**Fix.** A move empties the store's records, and writes the copies above them. It leaves one small record for each move.
If the venue was rolled back to v0.5.2 and moved under that, the next upgrade takes its old copies for the newer. Delete `records.json.gz` after such a move.

The same test left two leads, which were mended from reading. A controller waited for an absent one though the move was over: now only the newest copy says whether it is.
And a drain was lost when an outside etcd was wiped at once: a controller's copy now has a record before it is confirmed (`TestBugTheCopyHasARecordBeforeItIsConfirmed`).

**Test.** `TestBugAMoveReplacesTheRecordsOfAnEarlierUse`.
