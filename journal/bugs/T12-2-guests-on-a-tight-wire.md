# T12-2: fans whom their sender cannot reach stall on a tight wire

Found by a tester, on a wire of 6.6 Mbit/s with 30 places, whose sender lost 12 of its phones. [The guests' loans](n-link-1-guests-beside-the-sender.md) had been tried only on a wire with room.

The leader lent only what was left after the guests' whole quarter, of which one guest may use a part, and after 1.5 times the lowest rung for the sender's phones, who spent that on higher rungs.
Now each edge also says what the bare lowest rung takes for its phones. If the wire carries the sum, the leader lends all but the sender's share of it. If not, it lends as before, so that a crowd cannot starve the sender's phones.

Simulated, the stalls of over 0.1 s in 50 s among the fans who had a place, and their seconds in all. With no fault there are none. Each cell is one network, and the mend was not run on real processes.

| Fans | The 12 are at | Before | After |
|---|---|---|---|
| 24 | The backup | 39, 5 s | 0 |
| 24 | The third edge | 873, 187 s | 0 |
| 26 | The backup | 566, 166 s | 0 |
| 26 | The third edge | 871, 356 s | 0 |
| 28 | The backup | 517, 320 s | 0 |
| 28 | The third edge | Not run | 4, 1 s |
| 30 | The backup | Not run | 140, 24 s |
| 42 | The backup | 865, 455 s | The same |

It has a cost. Hostile phones at other edges look like stranded fans, so while the sum fits they get the lowest rung too. On N-link-1's evening, the slowest honest fan waits so many seconds:

| Hostile phones | 12 | 20 | 30 | 40 | 45 | 50 | 55 | 60 |
|---|---|---|---|---|---|---|---|---|
| Before | 0.28 | 0.35 | 0.51 | 0.46 | 0.32 | 0.33 | 0.30 | 0.29 |
| After | 0.28 | 0.53 | 0.83 | 0.19 | 0.69 | 0.66 | 1.37 | 0.29 |

Cutting the guests' headroom as the wire fills was worse on both counts: up to 3.2 s here, and 4 and 17 stalls with 28 fans.

## With more fans than places

A trace showed five causes.

- The plan took a phone at a guest for gone, and gave its place to a fan who waited. The wire then carried both. Now a phone that has nothing but a guest is planned on its link like any other.
- A phone that needs over a second to find an edge lost its place meanwhile. A place is now kept for 5 s.
- The sender counted those who wait among its phones, so it had nothing to lend. And a guest served them. The plan now tells it who waits.
- The wire [never carried 30 places](T12-4-planned-move-on-an-overfull-wire.md). It now has 28.
- A guest's budget came back in steps, so it sent in bursts with a period of 2 s, into a queue that the sender kept full. It now keeps to the pace of a loan that falls short. Pacing every loan stalled a fan on a wire with room.

| 42 fans, and the 12 are at | Before, on four networks | With all but the pace, on six | With all |
|---|---|---|---|
| The backup | 775 to 865 stalls, 450 to 457 s | One of 0.1 s, on one network | None |
| The third edge | 331 to 448, 533 to 541 s | 0 to 11, at most 1.7 s in all | None |

These leave out the first 5 s, in which the phones change edge, and can stall for a second or so. Hostile phones that report nothing are taken off the link's offer at once, and no longer by a moving average.
At first that cost honest fans their places, for up to 27 s, so it now stops at what the sender's phones need. Beside 30, 55 and 60 of them, the slowest fan waits 0.28, 0.43 and 0.41 s on the worst of three networks, against 0.83, 2.12 and 0.29 s.

## Guests who tap (T13-2)

A tester found that the first mend lent all but the sender's bare lowest rung as soon as the guests' phones tapped, and that the moving average then took a place from one of the sender's fans, for 20 s.
Each edge now has its phones' part of the wire, and the offer is not lowered for phones that the plan counts. In the simulation that fan had waited 15 s, and now none stalls. The tester's case was run once more on real processes. The sender's fans had no stall, and the guests up to 1.5 s as they changed edge, and 0.3 s in all while they tapped.

## Fans with several links (T16-1, T16-2)

A tester found that a sender counted the whole lowest rung for each of its phones, on each of that phone's links. In a hall that was half full it then had nothing to lend. With no controllers the claims starved the guests likewise, which was new.
All the evenings above had one link. A sender now counts its own part of each phone's last grant. A phone that has never had one still counts whole.

## On real processes (T16-3, T16-4)

After that mend, the tester's two cases with several links had no stall from 10 s after the cut on, in one run each.

With 42 fans, the tester had seen those who wait begin to play, and watchers stall, in five runs of six (T16-3). On the last build, two runs of two had no stall from 10 s after the cut on, and all 28 kept their places.
In one of them, some who wait still played briefly at the cut. The cause was not traced, so two runs do not show that it is gone.

**T16-4.** A sender that lost all 25 of its phones stalled them for up to 1.4 s. Before the claims no such stall was over 1 s, in seven runs. Its estimate of the wire fell from 6,567 to 131 kbit/s, and the plan lent by that. A sender that serves nobody now has no say in the loan. Nor has it in who waits at a guest: a later evening showed its estimate swing back to four fifths, which turned one watcher away.
The test is `TestASenderThatLosesAllItsPhonesStallsNone`.

Tests: `TestGuestsAreLentRoomBesideFansWithSeveralLinks`, `TestGuestsOnATightWireGetTheLowestRung`, `TestGuestsOnAnOverfullWireKeepTheirPlaces`, `TestGuestsWhoTapCostTheSendersFansNothing`, and `TestGuestsAtTheThirdEdgeOfAFullWireDoNotStallAgain`.
