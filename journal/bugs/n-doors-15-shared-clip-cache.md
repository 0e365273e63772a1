# N-doors-15. Two first starts of the demo both failed

**Found by** a test that ran two at once. Both failed on `match.mkv`.

**Cause.** They drew into one file of the cache, and each removed it.

**Mend.** Each draws into a folder of its own.

`TestTwoFirstStartsCanFillOneCache`
