# One ticket, one screen

**The problem.** Fourteen stock players watched the top rung on one ticket. Idle capacity was free to any ticket with at
most two connections at once, and on an idle link a segment takes milliseconds, so the players hardly ever overlapped.
**Our wrong guess** was that sharing shows as connections.

| Option | Verdict |
|---|---|
| No idle capacity at all | Slows a stock player that has no grant yet, ffmpeg's probing and every refill. Not built. |
| A ceiling in bytes | It must carry the top rung, which on the default ladder is 15 players at the lowest. Not built. |
| Count segments that are sent twice | A row could watch different feeds. Not built. |
| **A ceiling in playing time** | One screen plays one second a second, at any rung and over any connections. |

The ceiling is 1.25 times real time, after 20 segments, and only idle capacity depends on it. A fan who taps faster than
that for long keeps the entitlement, and with it the reserve for a tap's first segment. The rule on connections stays,
since it denies the 20 segments to a ticket that is plainly shared.

| | Before | After |
|---|---|---|
| 14 players for 20 s on real processes: top-rung segments that arrived, of 140 | all 14 watched | 28, most of them the head start |
| Hopping on idle links (40 seats, 4 links of 300 Mbit/s, 90 s, 448 viewings; one run each, side by side): `wait_p50_s` | 0.053 | 0.054 |
| The same: `wait_p99_s` | 0.205 | 0.208 |
| The same: quality | 0.469 | 0.469 |

A link must remember a ticket until the count has run out. With that rule taken out of the test, a ticket that rested
6 s between bursts got 210 segments in the time of 39.

**Not done:** a count for the whole venue. It would have to pass through the controllers, and serving must not depend on
them. [The threat model](../docs/threat-model.md) gives the bound over several links.
