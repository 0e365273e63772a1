# An independent review of the tests that changed, 216fc1de to 3b896ef5

Verdicts are from reading, unless a run or a planted fault is named.

| Test | Change | Verdict |
|---|---|---|
| **Controllers** | | |
| `TestAPowerCutNeedsNobody`, `TestTwoServersOfThreeReturnFromAPowerCutByThemselves` (gone) | An operator's word comes first | Right. They demanded an unsafe return. The 30 s stand |
| `TestAfterAPowerCutADiskThatIsOldOrNotVouchedForStillWaits` (gone) | Same seven cases, other reasons | Right. Counting witnesses has unit tests and mutants |
| `TestAPowerCutNeedsNobodyAndLosesNoPlan` (gone) | Every plan counts. The floor for `waited` is a quarter | Stricter. Every round must now wait, which implies the old floor. Sixty seeds give 30 against 15 |
| `TestWhenWitnessesVouchForDisks`, `TestALeaderThatWasCutOffJustBeforeThePowerIsVouchedFor`, `TestADiskThatStoppedWhileNoPlanWasMadeIsNotVouchedFor` (gone) | No disk is vouched for | Right. The rule is deleted |
| `TestAFolderThatWasOnlyTouchedIsNoCopy`, `TestAfterAnUnseenRestore…`, `…GoneOnWithoutIsFenced`, `TestARestoredControllerClaimsNoEpochTwice` | No stamp; a word added; a script for a seed | Right |
| `TestPlansResumeSoonAfterAStopOfAnyLength` | Gave the word after any stop | **Eased, then restored.** It passed with a planted fault by which no stop resumes alone |
| `TestEveryMutantOfTheWitnessesIsCaught` | Two mutants gone, one new | Right. Run: all five are caught |
| **Replays** | | |
| The origins' `TestEveryMutantIsCaught` | Four mutants gone with their rules, nine new, five moved | **Lost, then restored.** Run: 13 of those 14 are caught. "An angle expires while its lead may be hidden" survived 3,000 seeds. A new scenario now catches it |
| `TestADiskDoesNotFillWhileThePeerIsAway`, `TestAReplayOfAnotherLadderIsCopiedAndCountedButNotOffered` (gone), `…OfAnEarlierLadder…` | Reversed | Right. They demanded K9 and K13 |
| `TestReplaysThatComeBackExpireBeforeThoseMadeWithoutThem`, `TestReplaysThatComeBackExpireFirstThoughNoNodeKnowsTheTime` (gone), `TestARestoreKeeps…` | Both sides of a restore stay | Right. No clock may order them. Later expiry is checked |
| `TestAWithdrawalReachesOnlyTakesThatShareAMomentWithIt` (gone), and the other tests of twins | Exact twins go, and others are held | Right |
| `TestLastWeeksWithdrawalLeavesTonightsCutOfTheSameRequest` (gone) | Still passed, though the cut had become hidden | **Blind, then replaced.** It asserts the hold and its end. That cut now needs an operator |
| `…TwoPlaysAreWithdrawnApart`, `cutApart` | A 409 dropped; titles differ | Right. `TestARepeatOfAnyKind…` shows that the other take plays and is not deleted |
| `TestAClipThatCannotBePublished…` | 16 s for 14 | Right. Room is in real bytes, and the clips are still 1 s over |
| `TestACameraThatHasLeft…`, the simulated disk, the backup's `tar` | Moved; follow the store and the manual | Right |
| **Others** | | |
| The judge of shared links, `TestAHandoverMayOverlapInTheRecords`, the ledger's test | By when grants were in force | Stricter. It trusts the edges' own times, and allows 0.1 s for clocks |
| `TestOnlyAFailureIsExpected`, `TestAnEdgeThatStopsAnswers…` | A crash fails; one try for ten | Stricter |
| Two tests of `init`, the alerts' series, rigs and signatures | Fixtures | No assertion lost |
| **Marks** | | |
| Tests that existed | None gained a mark | |
| New tests for N-controllers-8, N-replays-1 to -3, N-camera-1 to -3, T33-1 | Marked | Run: each fails at 216fc1de too. Other new marks were not run there |
| T36-3 | Marked | **A regression.** Run: its case passes at 216fc1de. Reporting missing files caused it. Open |
| **Tests newer than 216fc1de, changed later** | | |
| `TestTheConsoleKnowsTitles…` | Waits between two presses, after it failed | **Eased.** Its count was wrong, but two quick presses are no longer tried |
| `TestOneSubjectIsOneViewer…`, `TestANodeListensOnly…` | One case marked (N-doors-10); the fans' port is on all interfaces | Eased, as two mends were partly undone |
| `TestOnlyARefusalOfTheTicketIsCalledOne`, the playlists' tests | Follow further mends | Accepted |

## The checker of recorded runs

| Loosening | Verdict |
|---|---|
| Stalls count only if the fair share covers the lowest rung | Right: that is promise 5's condition. A missing rate excuses in silence, and `starts` has the same gate |
| `order` accepts a short segment of the origin's length | Right |
| `plans_come` excuses a fault of every edge | **Too wide.** A planted 10 s with no plan passes while edges only lose packets, or are cut off only from fans |
| Skips count only on cameras | **A check is lost.** A planted skip of 4 s in a replay passes, and `order` does not see it. The old checker counted it |
| Not listed: a radio may be granted three times its rate | Promise 1 on radios then rests on each edge's own record of airtime |

`epochs` asks more than promise 1, which binds links and not phones. Its half on edges should stay. `four_slots` already holds a phone's grant to 2 s.

## Afterwards

The reviewer was a model that had written none of the changes. The mutant of angles is caught again, and the console's test again presses twice with no wait. The checker is not in this tree.
