# T11-4 and T11-5: a cut between two servers lost fans from the report

A tester found both. Two of three servers were cut from each other, and the third heard everything. 20 fans stayed on one edge, and 24 came and went on the other.

| Fans of 44 | Before | After |
|---|---|---|
| T11-4: the event is begun in the cut, on one origin | 20 and 21 | 44 |
| T11-5: it was begun earlier | 43 and 40 | 44 |

Each figure is one run. The minutes are now within 0.1% of the phones' own.

## Causes

A controller gave up its whole count for one that had taken more tallies, and that number misled in two ways.

- T11-4 came with [the mend of T9-8](T9-8-reports-across-a-new-event.md). Tallies from an edge that named the last event were no progress for a controller whose origins knew the new one. They were progress for the half-deaf controller, whose origin did not.
- After it adopted a count, a controller took its queued tallies again, and those repeats were progress.

## The mend

The three changes were measured only together.

- A tally is progress only if it adds something.
- A tally of the last event is late for 3 s after a controller hears of the new one, whatever its origins say.
- The count that is kept is told again each viewing of which the other has more (`Absorb`). Each viewing notes how much of it was counted in this event, and no more is added. So a liar's allowance holds, and so does the event's boundary.

Stored counts open as they are. Their viewings lack that note, so they add nothing to another count until their phones tally again.

Tests: `TestAnEdgeThatMissesANewEventLetsNoDeafControllerWin`, `TestTalliesThatAnAdoptedCountHasAlreadyAreNoProgress`, `TestControllersThatHeardDifferentEdgesKeepEveryFan`.

## The second mend

The first left four ways to lose what only one controller had heard.

| Cause | Mend |
|---|---|
| A count forgot a viewing once its phone no longer told it. | It keeps that for four rounds of 30 s in which it has compared with a majority, and notes the numbers that it never heard. One that is cut off forgets nothing. The count that may have forgotten more is the one that is kept. |
| The better count never fetched the worse. | Each absorbs the others every 15 s, and before a whole report. |
| An event forgot its fans when it ended. | It keeps them until it has absorbed every controller's count, for four events at most. A viewing is divided at the highest totals that anyone heard in the first event, and the next gives back what it counted below those. |
| A controller that first heard a fan after minutes allowed it one, as a new ticket, and then took the viewing for up to date. | Refused time is noted. It counts once another controller has counted it, or has known the ticket for that long. |

`TestNoSplitLosesOrRepeatsWhatAnyControllerHasHeard` splits three controllers at random for 20 minutes, with fans who roam and a new event on one side. It runs 20 seeds.
On 100, the time of both events together was exact to the millisecond. Also `TestControllersThatWereApartKeepAFansEarlierViewings`, `TestAnEventThatEndsInASplitGetsTheFansOfBothSides`,
`TestALedgerStaysSmallWhileOneControllerIsAway`, `TestALiarGainsNothingFromMerging`.

| Tried or weighed | |
|---|---|
| Keep every viewing of the event | Not built: about 5 million in a stadium, written every 15 s to the disk on which plans wait. |
| Forget only what all controllers have | Not built: the same cost, for as long as one is dead. |
| Let the ended event take only what the next has not counted | Not built: the result depends on whether a phone or a controller is heard first. |
| Treat refused time as one stretch at a viewing's start | 22 of 100 seeds were wrong. Fans who roam leave several stretches. |

For 100,000 fans with one or two viewings each, a count grew from 12.6 to 15.4 MB, and encoding it from 183 to 229 ms. One exchange takes 0.58 s without gzip, which is 0.08 cores with two others. Each is one run on a shared machine.

## Limits

Peaks are samples, so those of two sides are not added. A majority that is cut off from a new event counts on in the old one, since it cannot tell that from an origin with a slow clock.
A fan whose time is given back to the last event can still be among the next one's fans and views.

## Rounds were not saved (T17-3)

A tester found this in the mend, by reading. Counts are ranked by their rounds, and a count was saved only when it had counted more. So two controllers that restarted after a quiet time ranked under the third, which had been away.
Its count then replaced theirs, and the viewings that they had forgotten were lost: 213 of 240, on real processes. A round is now saved too. `TestAControllerThatWasAwayDoesNotOutrankThoseThatRestarted`
