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

## Open

With 42 fans nothing has changed, and the sender's phones stall too. Guests have no grants, so their places seem to go to those who wait. That was not traced.

Tests: `TestBugGuestsOnATightWireGetTheLowestRung`, and the open `TestBugGuestsOnAnOverfullWireKeepTheirPlaces`.
