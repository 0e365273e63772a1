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

Tests: `TestBugAnEdgeThatMissesANewEventLetsNoDeafControllerWin`, `TestBugTalliesThatAnAdoptedCountHasAlreadyAreNoProgress`, `TestBugControllersThatHeardDifferentEdgesKeepEveryFan`.

## Still open

A count forgets a viewing once its phone no longer tells it, and forgets all fans when the event ends. If only the count that is given up had those, they are lost.
That needs two controllers that each heard something which the other did not, and that did not compare in time. A mend would keep every viewing's totals, at a cost in memory.
`TestBugControllersThatWereApartKeepAFansEarlierViewings` shows it.

Time that is told again counts in the period of the fan's last tally, and raises no earlier peak. Two counts with exactly equal progress are not exchanged until one gains.
