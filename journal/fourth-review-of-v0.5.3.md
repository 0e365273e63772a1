# A fourth review of changed tests

An independent review of the tests, test helpers and marks that changed in 47c2aaac..591bd551. It is from reading, except where it says "Run", which means one run.
`lab/judge`, `lab/drill`, `lab/knownbug` and `tools/test` did not change. Nothing must be restored. No test is gone, and none that was unmarked at 47c2aaac has got a mark.

## Accepted, though they ask less or something else

| Test | Change | Verdict |
|---|---|---|
| `TestEachWithdrawalOfACameraCoversTheTakesThatAreNotKnownYet` | The take that must survive is stamped by an origin that knows the cutoff | **Narrower, by a change of behaviour.** The old case was not wrong, but no origin can tell it from a fast clock's earlier take, which must go. So a take with only its stamp, begun within 30 s after a withdrawal at an origin that missed it, now loses its window even with right clocks. [That bug's page](bugs/n-replays-13-cutoff-by-clock.md) states the cost. Run. |
| `TestRandomUseOfThePhone` | A rewound seek up to 16 s ahead of its camera gets until 2 s after its point is filmed, and not 8 s | **More time, for that case only.** The old limit contradicts [T53-11](bugs/T53-11-change-to-a-slower-camera.md)'s test. It now demands the exact point, unless the take ends meanwhile. Seeds and faults are the same. Run, on 300 seeds. |
| `TestAShortHiddenLossInAPlaylistIsDatedOrDoubted` (unmarked) | Holds each verdict against the footage that then plays | The old one was wrong: it wanted a doubt nearly 5 s before that footage plays, and still fails. The new one has the same 0.1 s, and fails on the old code. Run. **All its losses are in the middle of a segment.** With one in a segment's first 0.3 s, the follower's doubt came up to 0.25 s after that footage was due. Whether the encoder's own delay covers that was not tried. |
| `TestAWriteThatAnotherHasFollowedIsNotRefused` | The following record names the write | Narrower, and rightly: the old input is also that of a write which was never stored. A new test demands "unsure" for it. [The cost](bugs/n-witness-2-write-that-was-passed-over.md) is stated. Run. |
| `TestNoOutageOfTheVideoCostsAWatcherOfTwoLinksItsPlace` (marked) | Up to 256 evenings, and not 16 | Stricter, and the bug is still open: evening 23 fails. Run. The first 16 now pass, but their unmarked test lets 4 of them fail. |
| `TestPhonesThatNeedAllTheirWeakPathsStayFair` (marked) | Goes on to a wait, past other breaches | The same networks and judge. Network 2 has an unfair rung and 3 a wait, and F-C describes both. Run. |

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `TestFullLinksChangeHandsWithinOneBudgetAndWithNoStall` | Its body is shared with a marked test of other networks | Same body and network. The mark hides no new fault: the code of 47c2aaac fails 8 of networks 1 to 32. Run. |
| `TestReadsDoNotKeepAWriteUnfinished`, `TestEveryMutantIsCaught`, `TestABackupOverrulesAWitnessThatIsBehindIt` | Follow the dated records | The same values, limit and mutation. |
| Tests of T54-2, T55-6, T52-1, T28-3, N-phone-85 and -86 | Unmarked | The same cases. T28-3's server now speaks HTTP/1.0. What is left of T54-2 and T52-1 has new marked tests. |
| Tests of N-phone-87 and N-link-14 | Unmarked, with more cases | Stricter. |
| `TestThePageSaysWhereInTimeItIs`, `TestAStarvedEncoderDatesByTheStamps` | The encoder's delay is checked again. The doubt is demanded, and not set by the test | Stricter. |
| `TestPicturesThatKeepWaitingForTheEncoderAreDoubted` | Reads `Starved`, and not `InDoubt` | The same instants. `TestAStarvedEncoderDatesByTheStamps` covers the way from the dater to the doubt. |
| `TestAReplicaThatWaitsEndsAtARestore`, `playJudged`, `eachPartition`, `watched.play`, `goodbye`, `story`, `startFilming`, `wantNoLeftovers` | A lock, moved bodies, new arguments, a time for a mock manifest | No assertion is lost. |

## Proposed, and not in that range

`TestThePageSaysWhereInTimeItIs` would not charge the page with what an encoder makes up after the last tap. Traces bear that cause out. But the excuse has no bound, and a page that then said "Live" would pass. It is as strict only if it also forbids that word beyond 1.7 s.
