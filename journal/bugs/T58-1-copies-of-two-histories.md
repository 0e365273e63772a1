# T58-1, T58-2, T55-3, T55-6, T54-2: copies were compared by what does not order them

Independent tests found all five on real processes.

| Id | How it showed |
|---|---|
| T58-1 | A returning controller had the only copy of a revocation. It was dropped, since both lists had version 1. |
| T58-2 | Old images ran, and moved to another etcd. A newer backup's drain was dropped, since a copy was dated by its last save. |
| T55-3, T55-6 | A restore counted on from the store's versions. A controller or a witness that returned then outranked all that had followed. |
| T54-2 | After a forced move, the side with more changes stood. |

**Cause.** A version counts the writes of one line, and a store that is lost, put back or left behind begins another. Dates were kept beside the records, and stayed behind. Moves and restores each had their own rules.

**Fix.** For each link, edge and ticket the later wish stands, and in doubt the drain or revocation. A record has its date in it: the round in which it was chosen, which witnesses already keep and sign.
One function, `join`, serves copies and backups, and leaves the store at no lower a version than either had. The `confirmed/` keys are gone, and with them a write for each drain.
The embedded store now gets a controller's copy back too. A copy of another history, under the same store's name, is no longer refused: it adds its drains and revocations, and undoes none.

**Not chosen: the date as the version.** Two writes that follow one version would then differ in theirs. Paxos could not tell them for rivals, and readers could not join them, which is what ended [O4](O4-witnesses-livelock.md).

**Cost.**

- Between two lines the clocks decide. A clock that is wrong by more than the time between two opposite wishes can keep the earlier. Within a line they do not matter.
- A data folder from another venue adds that venue's drains and revocations, with a warning in the log.
- A wish of v0.5.2 has no date. Across histories its drain can so come back.
- A list of revocations remembers 512 calls. If it is joined with a fork of its own history, the later list's word stands on a revocation from before an undo that it has forgotten ([T62-3](T62-3-revocation-behind-many-others.md)).

**What is left of T54-2.** The controller that missed the move still answers from the old store while it runs on its old file. It sees just what it would if the others had died, and must then lead. The others may no longer reach that store, or have its keys, to leave a note there. `TestAStoreThatWasLeftGivesNoOldDrains`

**Tests.** `TestTheLaterWishStandsWhereverCopiesMeet` plays seeded losses, moves, returns and restores against a plain model. It failed 50 seeds of 100 before the fix, though some only because revocations were then restored by another package.
`TestAReturningControllersRevocationJoinsThoseOfAStoreThatBeganAgain`, `TestAnOldCopyThatIsSavedAgainDoesNotOutrankABackup`, `TestWhatReturnsAfterARestoreDoesNotOutrankTheBackup`, `TestADrainOnTheOldSideOfAForcedMoveIsKept`, `TestAJoinLosesNoRevocationAndEnds`.
