# A third review of changed tests, and of those that are gone

An independent review of the tests, test helpers, marks and `tools/test` that changed in b082049a..bd4d1923. It is from reading, except where it says "Run", which means one run that passed.
`lab/judge`, `lab/drill` and `lab/knownbug` did not change. Nothing must be restored. No test that was unmarked at b082049a has got a mark.

## Accepted, though they ask less or something else

| Test | Change | Verdict |
|---|---|---|
| `TestThePageSaysWhereInTimeItIs` | Measures from the origins' newest part, and not from its own first reading. Runs in a lane, and not alone | As strict for the page: the same taps and 1.7 s, a late start is no longer forgiven, and no link may hang up. **It asks nothing now of the encoder's delay**, and trusts the origins' clock of the feed. `TestTheControls` still bounds camera to screen, but only at 5 s. |
| `TestRevocationsThatAreMadeAtOnceAllSucceed` | Connects in turn, then calls at once | Stricter for its bug: 96 calls, closer together, with 5 s each and not 60, and all must stand. **It no longer tries 96 handshakes at once.** Those caused an election under the race detector. No successor was found, and this review did not try them without it. |
| `tools/test`: `internal/controller` | `-test.parallel` is 2, or 1 for large halls, and was 4 | Every test is still in one job, with its own limits and `-slow` as before. The halls get more processor time, so they meet less chance starvation, which no test asked for. |
| `TestDoubtsEndWhenACameraHasCaughtUpOrKeptItsPaceForAMinute` | Its lost moment is now of a camera with no stamps | **Narrower, by a change of behaviour.** A stamped camera that hid a loss stays in doubt. The old case contradicts T14-2's test, and [that bug's page](bugs/T14-2-late-after-a-hole.md) states the cost. |
| `TestAMoveReplacesTheRecordsOfAnEarlierUse`, `TestAnotherVenuesMove…`, `TestAMoveDuringARollback…` (unmarked), `TestACopyFromBeforeAMove…` | A move to a used store is refused | The product does less, and the tests follow. They want a refusal and an unchanged store. `TestAMoveToAUsedStoreIsRefusedWithStepsThatWork` replaces the first, and wants its end state after the operator's steps, for both kinds of store. |
| `TestAControllerThatAReloadGivesAnotherHostKeepsItsProof` | Lost its half about hearing the others | `TestAControllerIsHeardUnderAnotherHostOfItsMachine` has that, by `can-stop`. It does not wait six plans first, or insist that c0 answers. |

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| Tests of T14-2 and T50-4 | Unmarked | Same bodies. |
| Tests of N-replays-1 and -2 | Unmarked, and marked again | The same as at b082049a. |
| `TestACrowdAtAnEdgeThatHearsNoOtherServer…` | Its mark is N-link-13, and was N-link-1 | Same body. N-link-1 has a new marked test. |
| `TestAStallThatTheFanGaveUpOn…`, `TestAReloadChangesEveryPortWhileFansWatch` | The long stall and the newcomer are back | Stricter. |
| `TestNodesAreAddedMovedAndRemovedWhileFansWatch`, `TestAConsoleFollowsAnotherTabsSignIn`, `TestAPartitionHidesNoFeed…` | More is asked | Stricter. |
| `TestTheGatewayServesNoWithdrawnCamera`, `TestABackupsDrainOverrulesAWitness…`, `TestACopyFromBeforeALoss…` | New since b082049a, and then changed | The first now serves a lost take, and still refuses a withdrawn one. The others have another set-up and the same assertions. |
| `lab/vectors` | Some seeks go two takes back, and not one | Another input for those seeks. No check changed. |
| `giveVolumes`, `askAsItStops`, `strays`, the link's `bench`, `regainsItsController`, `spy.js` | Order of clean-up, new fields, more output | No assertion is lost. |

## Tests of fc54d850 that are gone

Sixteen Go tests are gone by name, and no test of the pages.

| Test | What guards it now | Verdict |
|---|---|---|
| `TestALiarGainsNothingFromAbsorbing` | `TestALiarGainsNothingFromMerging` | The same lie and bound. Run. |
| `TestAbsorbingAddsNothingOfAnotherEventOrToOneThatIsOver` | `TestMergingAddsNothingOfAnotherEventOrToOneThatIsOver` | The same figures. Run. |
| `TestACountStaysSmallWhileOneControllerIsAway` | `TestALedgerStaysSmallWhileOneControllerIsAway` | The same bound on viewings. Events are counted 200 s after their burst, and not at once, so the peak is unchecked. Run. |
| `TestAnEventThatNoOriginKnowsHoldsUpNoTally` | None | Its input, an edge's word on the event, is deleted. `TestAFaultAcrossANewEventChangesNeitherReport` has a controller that hears of an event late. Run. |
| `TestAControllerCanRestartToLearnOfAnOriginThatHasMoved` (marked) | `TestAControllerAndAnOriginMoveToAnotherMachineWhileFansWatch` | A move takes a reload, and no restart. |
| `TestFootageThatACutWasSettledOnOutlastsAPause` (marked) | `TestAnAngleOutlastsAPauseAfterItsCutWasSettled` | Asks less, as [the second review](second-review-of-v0.5.3.md) says. |
| `TestAControllerThatWasCutOffDoesNotOverruleThoseThatMissedAMoment`, `TestAControllerThatWasAwayKeepsOnlyTheOutagesThatItSaw` | `TestControllersAgreeWhicheverAsksFirst`, `TestFansWhomAnotherControllerHearsAreNotCutOff` | The same 20 leave and 4 are cut off, in both orders. Controllers merge, and none is chosen. |
| `TestFansOfAnEdgeThatWasUnheardInAGapAreLetGoWhenItIsHeardAgain`, `TestAStandThatEmptiesWhileTheControllerIsPausedIsLetGo` | `TestAnEdgeThatWasUnheardSaysWhoHasLeft` | All three cases. Fans are now let go by their goodbyes, and stay cut off without them. Run. |
| `TestACrowdThatFellSilentInAGapIsLetGoOnceOthersReachItsLink`, `TestAnOutageThatIsNotedAfterItsGapIsDoubtedToo` | None for the old rule | Gaps are deleted, so a few who return no longer clear a crowd. `TestFansStayCutOffUntilSomethingShowsAWayBack` and `TestACrowdThatHangsUpIsNotCutOff` have the new rule. |
| `TestOneEdgeWithAnOldVenueFileSilencesNoListedEdge` | `TestEdgesWhoseVenueFilesDifferShareALinkWithNoControllers`, `TestARemovedEdgeSendsPhonesOnAndNoVideo` | On real processes. The second has its restart back. |
| `TestOnlyAPhoneThatItselfHangsUpSaysGoodbye` | `TestOnlyAPhoneThatStopsWatchingSaysGoodbye` | Its four endings, and two more. |
| `TestAnEdgesFaultStrikesEveryViewer` | `TestAnEdgesFaultStrikesItsViewers` | Same body. |
| `TestTheFairRungIsPromisedOnlyWithAGoodRate` | `TestRoughRatesExcuseNoUnfairRung` | Stricter: two excuses are now breaches. It does not have the third, an unlocated phone. |
