# T62-2: a copy's old undo beat a later drain of v0.5.2

An independent test of [the joining of copies](T58-1-copies-of-two-histories.md) rolled back both the program and the outside etcd, drained a link, and upgraded again. The drain was gone, as it was before that mend.

**Cause.** That store's history had no name, so it passed for the copy's, and versions decided.

**Fix.** A copy whose history has a name takes a store with none for another line. So in doubt the drain stands. The store gets the name last.

**Cost.** If etcd is put back to before the upgrade, a drain that it had then comes back, with a warning in the log.

**Test.** `TestACopyUndoesNoDrainOfAReleaseThatRanOnAnOlderSnapshot`

**T62-4** was the same in a restore, which a refused move now advises. A backup's dated undo no longer beats a drain that has no date. So a drain of v0.5.2 on an old image stays, with that warning. `TestABackupUndoesNoDrainThatHasNoDate`
