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

**Cost.** Beside a crowd that does not fit, some room stays unused until the plan fills it. Killed apps kept their places too, which is [T57-4](T57-4-killed-apps-at-a-lone-edge.md).

## The successor leaves room

1.25 was still exceeded for a moment, also on links where nobody waited. The first plans gave the whole link to the few phones that had moved, while the old sender served the rest.

Now a sender's claim has the lowest rung of its phones. For 5 s its successor neither sends nor offers that, less the watchers who have come (`link/takeover.go`).

| 24 evenings each | Over the budget, on a wire that carries twice its `kbps` | On one that does not | The watchers' seconds there |
|---|---|---|---|
| Before | 19 | 6 | 1,456 |
| Out of the offer only, and no share for fans with no grant | 24 | 0 | 441 |
| Out of the pace only, likewise | 11 | 0 | 1,321 |
| Both, once it has grants | 9 | 0 | 582 |
| Both, also while it waits for them | 0 | 0 | 304 |
| **The same without the rule on shares**, on new evenings | 0 | 0 | 181 and 358 |

Having the old sender slow down for those who have left gained little more, and was not kept. Nor was a floor of 1.5 times the lowest rung for those who have come, which left 718 s.
At first only a link that turned fans away did this. But a nearly full one with nobody waiting was over the budget on 23 evenings of 24, and a half-full one on 1 to 5. Both now have none.

The tester's script gave 1.05 at 8 Mbit/s, with no stall, and 1.07 at 3 Mbit/s, where two of 20 watchers lost 7 and 10 s. Each was run once.

**Cost.** After a sender dies, its fans who do not come keep their lowest rung's worth of the link idle for up to 5 s. On a wire that would have carried both edges, a few watchers now stall for about a second.
On six simulated evenings of `edge-faults` with 450 seats, this and N-link-16's mend took 0.002 off a quality of 0.89, and added 6 ms to the slowest 1% of waits. None had a long stall.

An independent test found that this had broken a sender's plain death, on links that were three quarters full at the lowest rung:

| | Cause | Before it | With it | Mended |
|---|---|---|---|---|
| T65-1: the longest stall of a fan with two links | It counted as half a watcher who had come, and the claim had counted it whole | 0.6 s | 2.6 to 3.7 s | 0.7 s |
| T65-2: the longest gap between a stock player's segments | It counted only once a plan had admitted it, which the room that was kept for it prevented | 2.9 to 3.1 s | 8.2 to 8.8 s | 3.5 to 4.3 s |

Each who has come now counts whole (`TestNoRoomIsKeptForAWatcherWhoHasCome`). The tables above are from before that.

**Open.** Watchers of a small, overfull wire still stall on two evenings of three. The old sender fills what it takes to be its wire, and every phone's handshake must cross it.

**Tests.** `TestAWireThatThePlanHasNotFilledServesNoMoreFansThanFit`, `TestAnEdgeThatHearsNoOtherGivesAwayNoPlaceOfAWatcherWhoHasJustMovedOn`, `TestHonestFansOfASenderThatIsCutOffKeepToTheSharedBudget`, `TestASenderThatIsCutOffKeepsToTheSharedBudgetWhereNobodyWaits`, and `TestNoWatcherStallsWhenTheSenderOfAnOverfullWireIsCutOff`

Since a full wire [tells newcomers at their tap that it has no place](../on-schedule.md#links-with-nothing-to-spare), its test passes and is no longer marked. On 12 other networks, 6 evenings of 96 still stalled a watcher for about 3 s, some 10 s after the cut.
The marked `TestNoWatcherOfAnOverfullWireStallsOnAnyNetworkWhenItsSenderIsCutOff` shows that.
