# T52-1: an overfull link stayed jammed after its sender was cut off

**Found by** an independent test, with honest apps and a plain partition. The edges wrote up to 1.65 times the link, and on a small one that lasted for the whole cut. v0.5.2 has it too.

**Causes**, as the simulation showed them:

- The old sender gave the place of each watcher who left it to a fan who waited.
- The new sender served all whom the plan had waiting, since the plan had not filled the link. That jammed the wire. Every path then seemed too weak for the lowest rung, so no later plan filled it either.

**Fix.** An edge that hears no other keeps such places for 32 s (`link/places.go`). If those who wait do not all fit, a shared wire gives them only half of its spare room (`link/unplaced.go`).

| 24 watchers and 60 others: the watchers' seconds without a picture | 12 evenings, to choose by | 24 new ones |
|---|---|---|
| Before | | 9,076 |
| Half of the room, and idle capacity for the rest | 1,073 | |
| **Half, and nothing for the rest** | 787 | 2,576 |
| A quarter, and nothing | 981 | |
| Half and nothing, counting fans whom no plan has named yet | 836 | |

The tester's script, at 3 Mbit/s, gave 1.39 and 1.49 before, and 1.26 and 1.24 after.

**Cost.** Beside a crowd that does not fit, some room stays unused until the plan fills it. At a last server with no plans, an app that is killed keeps its place for 32 s.

**Open.** 1.25 is still exceeded for a moment, and watchers still lose seconds. The first plans give the whole link to the few phones that have moved, while the old sender serves the rest. The leader would have to leave room for those.

**Tests.** `TestBugAWireThatThePlanHasNotFilledServesNoMoreFansThanFit`, `TestBugAnEdgeThatHearsNoOtherGivesAwayNoPlaceOfAWatcherWhoHasJustMovedOn`, and the marked `TestBugHonestFansOfASenderThatIsCutOffKeepToTheSharedBudget`
