# O2: an origin with an old venue file or disk deleted replays, or vouched for what it had not read

Found by testers.

| What happened | Mend | Test |
|---|---|---|
| An origin with a lower `max_replays` expired confirmed replays on both | `init` dates the limits, and origins go by the newest. One that is alone deletes only for room, or at a reload | `TestBugReplaysExpireOnlyByTheNewestBoundsOfAnyOrigin` |
| A restored origin was ready, having read only its files' labels | It reads them back first | `TestBugAnOriginVouchesForNoFileThatItHasNotReadBack` |
| A replay that was pending in a backup became the newest, and pushed others out | A decided claim's stamps replace a pending one's | `TestBugAReplayThatIsPendingInABackupKeepsItsAge` |
| Replays of another ladder were not copied, so they were lost with a disk | They are copied and counted, but not offered | `TestBugAReplayOfAnotherLadderOutlastsBothDisks` |
| An origin that started on a hung disk carried no live video (T6-4) | The witness reads its votes later | `TestBugAnOriginCarriesLiveVideoThoughReadingItsVotesHangs` |

Going back to v0.2.0 deletes replays, since it counts each angle as one. A new magic in the files would stop that, but would also hide all new replays from v0.4.0.
That was tried and dropped. The manual warns of it.
