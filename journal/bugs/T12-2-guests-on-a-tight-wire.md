# T12-2: fans whom their sender cannot reach stall on a tight wire

Found by a tester, on a wire of 6.6 Mbit/s with 30 places, whose sender lost 12 of its phones. [The guests' loans](n-link-1-guests-beside-the-sender.md) had been tried only on a wire with room.

Simulated, the stalls of over 0.1 s in 50 s among the fans who had a place:

| Fans | The 12 are at | Stalls | Seconds in all |
|---|---|---|---|
| 24 | The backup | 39 | 5 |
| 26 | The backup | 566 | 166 |
| 26 | The third edge | 871 | 356 |
| 42 | The backup | 865 | 455 |

With no fault there are none.

The leader lends only what is left after the guests' whole quarter, of which one guest may use a part, and after 1.5 times the lowest rung for the sender's phones, who spend that on higher rungs.
With 42 fans the sender's phones stall too. Guests have no grants, so their places seem to go to those who wait. That was not traced.

Tests, both open: `TestBugGuestsOnATightWireGetTheLowestRung`, `TestBugGuestsOnAnOverfullWireKeepTheirPlaces`.
