# Fans who leave during a fault

**The problem.** After [T21-4](bugs/T21-4-fans-with-no-picture-vanish.md), fans who went home during a fault could count as cut off for 15 minutes, and their link was called "out of some fans' reach".
The rule had also grown three flags for doubt, partly against a faulty rig.

## What can be known

| Known | It was lost because | Now |
|---|---|---|
| A phone hung up | That counted only within 3 s of its last report, and only if the controller heard the edge at that moment. | Each edge keeps its last 16,384 goodbyes, and tells them to every controller, also on a new connection. |
| A phone connected again | Only a report counted, and a fan who has stopped watching sends none. | A viewer that is new to an edge, and stays for a minute, is not cut off. |
| The rest of the stand moved to another edge | Only those at the dead edge counted as spared, so any three fans were a crowd. | The link's fans count at every edge. |
| The edge was silent, but for under 3 s | The controller looked only when the reports expired. | It notes when each silence ends. |

These runs are of real processes: three servers, and 30 fans who close their apps, beside nine who stay. Each cell is one run, and gives the false count in the 35 s after the fault. "Stays" means to the end of those.

| Fans leave while | Before | With a guess at goodbyes | With the edge's word |
|---|---|---|---|
| their edge is paused for 2 s | 10, stays | 5 for 15 s | 0 |
| the same, and nobody stays | 10, stays | 10, stays | 0 |
| their access point is dead for 4.5 s | 10, stays | 10, stays | 10 for 4 s |
| all controllers are paused, and nobody stays | 30 for 14 s | 30 for 13 s | 0 |
| their edge is about to be killed and restarted | 0 | 10 for 14 s | 10 for 15 s |
| their edge is killed for good (9 leave, 105 stay) | 3, stays | 3 for 14 s | 3 for 14 s |
| Control: nobody leaves, and an access point stays dead through a restart and a pause | all 13 counted | all 13 | all 13 |

**The guess** needed no new message, and was not committed. An edge gives up a silent phone after 8 s, so one that left its roster sooner must have hung up. But TCP's retries bring a goodbye later than that, and a paused
edge loses its connections to the controllers, and with them the roster's changes. The middle column has the other three mends too. **The restart got worse, and was not traced.** Its edge is killed 0.3 s after the fans leave, before it may have told of them.
The simulation's edges send no goodbyes.

**A wrong first version (T29-3, found by a tester)** let a phone go as soon as it connected. On a link that passed packets for 30 ms in every 3.5 s, only 4 of 20 waiting fans were still counted, against 14 before.
That cause is mended, but **such a link still loses fans from the count**: after eight flaps 4 and 16 were left, and 7 with v0.5.1. Probably a phone's hang-up to dial again gets through in a later flap. Telling that from leaving takes a new word from the phone.

## What cannot be known

A phone that reaches nobody sends nothing, whether its fan waits in the stand or has gone home. Take two nights on which 100 fans lose an access point, and 30 are heard again. On one it has been mended, and 70 have left.
On the other only one of its subnets has, and 70 are waiting. Every node gets the same packets on both, so any rule is wrong on one of them. A goodbye to an edge that is killed is lost in the same way.

We keep counting, since a fault that is hidden costs more than a walk to the stand. The words now claim only what is known: "70 cut off or gone", and "up, but some fans have not returned". The API's field keeps its name.

A phone also hangs up to dial again, after 2 s of silence. That does not pass for a goodbye while its path is dead in either direction: the close waits behind reports that have not been acknowledged. The control above cuts only the way to the phones.
A client that resets its connections would pass for gone in such a fault.

## One rule for doubt

There are two signs of a way back: the link is reached, and a silent edge is heard again. A crowd that the controller saw fall silent needs both, and anyone else needs one. That takes two facts, and we found no way to do with one.

| Part | Without it | |
|---|---|---|
| `Deaf` | It only meant "the edge was silent, and the controller may have missed things". A silence of all edges is now a gap like any other. | Removed |
| `Died` | Any living edge would be a sign, and a dead access point's fans would be let go. | Stays |
| `InGap` | T24-2 left 10 false fans for good in 2 runs of 3, on the mended rig, and with it in none of 3. Goodbyes cannot replace it, since they go with their edge. | Stays |
| `GapSize` | **The rig showed no difference, in 6 runs each.** It decides only when all three controllers have a gap, and `InGap` limits a wrong choice to about 15 s. T23-5's test fails without it. | Stays, for those 15 s |

If two controllers are paused while the third is cut off, a false count can still last about 20 s. The last two parts were measured before goodbyes were told. `Deaf` had depended on when the sweep came: a controller that first swept after it had settled kept a false crowd.

**Tests.** `TestAPhoneThatIsHeardOfIsNoLongerCutOff`, `TestFansWhoLeaveAsTheirEdgeFailsAreLetGo`, `TestFansWhoHungUpAtAnEdgeThatWasUnheardAreNotCutOff`, `TestOnlyAPhoneThatItselfHangsUpSaysGoodbye`.
`TestAnOutageThatIsNotedAfterItsGapIsDoubtedToo` fails without the late marking of gaps, and `TestAStandThatEmptiesWhileTheControllerIsPausedIsLetGo` unless a silence that has ended counts.
