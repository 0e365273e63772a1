# T46-1: what the report from facts broke (also T46-2, T46-3)

An independent test of [that design](../report-from-facts.md) found these, before any release had it.

| | Cause | Fix | Test |
|---|---|---|---|
| With its newest file damaged, a controller panicked at the first tally. | It took the event before for its ledger. | A closed event never is one, and a ledger always has room for fans. | `TestAControllerWhoseNewestFileIsDamagedCountsOn` |
| A ticket that had had 32 players lost visits at restarts. | Any unknown session was taken for one that had been forgotten. | A fan notes up to when it has forgotten. | `TestARegularsVisitThatOneControllerMissedIsMerged` |
| A rollback lost minutes of an event that had ended. | The earlier release reads only sums. | A stop folds all, and saves each event in its own file. The peaks of a split that goes on can then be too low. | `TestAStopLeavesEachReportWholeInItsOwnFile` |
| Fans who had taken turns during an outage made a peak at its end. | Their viewings were dated by when they were told. | One that is first heard of after its end is in no peak. | `TestViewingsThatAreToldAfterAnOutageMakeNoPeak` |
| A backup's event got the fans of a later one that had ended. | The backup had more rounds, and took their totals for news. | Totals from before all of the other ledger's events count nowhere. | `TestABackupsEventGetsNoFanOfALaterOne` |
