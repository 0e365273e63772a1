# O2: an origin with an old venue file or disk deleted replays, or vouched for what it had not read

Found by testers.

| What happened | Mend | Test |
|---|---|---|
| An origin with a lower `max_replays` expired confirmed replays on both | `init` dates the limits, and origins go by the newest. One that is alone deletes only for room, or at a reload | `TestReplaysExpireOnlyByTheNewestBoundsOfAnyOrigin` |
| A restored origin was ready, having read only its files' labels | It reads them back first | `TestAnOriginVouchesForNoFileThatItHasNotReadBack` |
| A replay that was pending in a backup became the newest, and pushed others out | A decided claim's stamps replace a pending one's | `TestAReplayThatIsPendingInABackupKeepsItsAge` |
| Replays of another ladder were not copied, so they were lost with a disk | They are copied and counted, but not offered | `TestAReplayOfAnotherLadderOutlastsBothDisks` |
| An origin that started on a hung disk carried no live video (T6-4) | The witness reads its votes later | `TestAnOriginCarriesLiveVideoThoughReadingItsVotesHangs` |

Going back to v0.2.0 deletes replays, since it counts each angle as one. A new magic in the files would stop that, but would also hide all new replays from v0.4.0.
That was tried and dropped. The manual warns of it.
