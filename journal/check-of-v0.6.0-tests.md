# The check of changed tests for v0.6.0

An independent model-run review made this, by reading each change since `aa4b6b67`. It found no limit, timing, workload or seed that was eased, and restored nothing.
Two things guard less than they did: eight simulations are marked, and a gateway's numbers no longer survive an upgrade.

## Changed

| Test | Verdict |
|---|---|
| The two crowds across a partition, now `TestBothSidesOfAFullPartitionAreServedAndOnlyOneHasGrants` | Both were marked, and wanted one budget across a full cut, which is now a stated limit. The crowds, wire and cut are the same, but the edge now hears the others again when the cut ends. It adds bounds on waits, no grants beyond the cut, and one budget from 1 s after the heal. |
| A budget for each side, in `lab/sim/promises.go` | Only that test turns it on. Every other keeps the one sum, with the same limit. |
| `TestAKilledAppsPlaceIsSetAsideOnlyWhileItMayBeBeyondAPartition` | Its forerunner was marked, and is now a stated limit. It bounds what is set aside from both sides, and checks all three ways in which that ends. |
| `TestNoRoomIsKeptForAWatcherWhoHasCome` | As strict. It has the same 800 and then 0 kbit/s, reached by messages in place of fields. |
| Two mutants of the handover | The same faults in code that moved, with the same verdict and 500 seeds. |
| `TestDrillOnManyMachines` | It wanted the run marked as not delayed, and now as delayed. It holds the same promises with delay applied, which is harder. |
| `TestSeatingKeepsLinksAndViewersApart`, now `TestSeatingKeepsNodesApartFromViewersAndSharedLinks` | Stricter, with edges and links too. That no two viewers share a seat's number went with those numbers. |
| `TestTheLogSaysWhyACameraIsTurnedAway` | The `tlpktdrop` case was younger than `aa4b6b67`, and that camera now has to play. `transtype=file` is checked in the same way. It played in v0.5.3, so its refusal is a loss, which [the check of video in](check-of-v0.6.0-video-in.md#left) states. |
| [Eight simulations](bugs/n-chance-tests-that-passed-by-luck.md) | Each gained only a mark. Seven are N-chance-1 to -3, and `TestFansWhoWaitStallNobodyAndAllRecover` is N-supply-10. They passed before, so this is cover lost. `TestHostilePhonesAtGuestsDoNotMakeFansWait` also uses the helper that was split for the partition's test, and that gives the same sum. |

## Gone by name

49 names are gone. When this was written, the other checks named two of them, and the table above has four more. These are the rest.

| Test | Verdict |
|---|---|
| `TestABacklogAfterAHiddenGapIsDatedByTheClock`, `TestAHiddenGapOfUnderAFifthOfASecondIsDatedByTheClock`, `TestACameraThatDropsAfterThreeSecondsIsDated`, `TestACameraWithNoStampsThatStaysLateIsStillDoubted`, `TestMPEGTSThatIsCutBetweenPacketsIsRefused`, `TestALaggingTrackWhoseStampsAloneJumpByItsLagStaysInStep`, `TestAStepOfUnderATenthOfASecondInOnlyTheSoundsStampsLeavesItInStep` | All were marked, and are now limits. The check of video in has them by their bugs' numbers. |
| `TestAnOriginThatRefusesACamerasDoubtsStillGetsItsVideo` | That check has it by its file: deleted code. |
| `TestAStrangerKeepsOutNoPhoneBehindItsRouter` | Marked, and now a limit. Its replacement checks that another address gets in, and the same one a second later. |
| `TestAnEdgeBeyondAPartitionAdmitsNoRevokedTicket` | Marked, and now a limit, tested before, during and after the cut. The half that can be mended keeps the mark. |
| `TestAStockPlayerGetsAReplayThatIsOnlyBeyondAPartition`, `TestAStockPlayerLeavesAnEdgeThatHangs` | Marked, and now limits. One wants the 503, and the other the same 5 s through the gateway. |
| `TestOneCamerasKeyOpensNoOtherEncoder` | Marked. `TestOneCamerasKeyOpensNoOtherFeed` tries real senders by three protocols. The master key still opens every feed, and the test wants that. |
| `TestTheFirstReleasesJoinIsStillRead` | The same bytes, of which only the version is now read. Mixed versions are refused. |
| `TestAnUpgradedGatewaysNumbersGoOn` | Deleted code, for v0.5.2's numbers. A player now has to be restarted after its gateway's upgrade, as the changelog says. |
| `TestAViewingOfTheLastEventIsNotRepeatedInTheNext` | It wanted such tallies dropped, which lost them. `TestViewingsThatAnEdgeKeptCountInTheirOwnEvents` and `TestViewingsOfAClosedReportAreADoubtThereAndCountInNoOther` have the new rule. |

Not judged here, since they belong to other areas:

- **Controllers:** `TestAStopLeavesEachReportWholeInItsOwnFile`, `TestHistoryOfDrainsUnderRandomFaults`, `TestHistoryOfDrainsWithWitnesses`, `TestHistoryOfDrainsAndRevocationsWithLateTries`, `TestASnapshotOfAWholeMachineLosesNoPlanThatHadNoWitness`, `TestTheLaterWishStandsWhereverCopiesMeet`, `TestAStoreThatWasLeftGivesNoOldDrains`, `TestACopyUndoesNoDrainOfAReleaseThatRanOnAnOlderSnapshot`, `TestABackupUndoesNoDrainThatHasNoDate`, `TestACopyOverwritesNoStoreThatWasLedAfterIt`, `TestTheWishesOfVersion040KeepTheirVersions`, `TestWishesThatWereMadeAfterARollbackStand`, `TestAJoinLosesNoRevocationAndEnds`, `TestManyLaterRevocationsHideNoneOfAnotherLine`, `TestAForgottenUndoHidesNoRevocationOfAnotherLine`, `TestAFullListTakesOnlyUndos`, `TestReadsDoNotKeepAWriteUnfinished`, `TestDatesRiseThoughAClockGoesBack`, `TestAMachineWithTwoNamesVotesOnce`, `TestAMachineWithTwoNamesMakesNoQuorumSmaller`, `TestAVoteNeedsNoMoreRoomOnTheDisk`, `TestAVoteIsMissedOnceItsRootsAreDropped`.
- **Replays:** `TestACamerasWithdrawalCoversAFastClocksTakeThatHasOnlyItsStamp`, `TestAHeldReplayAndItsAnglesAreSavedAndPassedOnAsWithheld`, `TestAnEarlierReleaseFindsNoReplayInAWithheldOnesFile`, `TestVersion020TakesNoAngleForAReplay`, `TestHistoryOfReplaysAmidFaultsLosesNothingConfirmed`.
