# N-link-30: watchers of two full links keep stuttering after a rush or an edge's death

**Found by** simulation, while [admission was rebuilt](../one-list.md#still-open). It is open, and the cause is not known.

48 watchers reach two wires of 6.6 Mbit/s, which the plan has filled at the lowest rung. At 25 s an edge fails, or 100 more fans come. These are the watchers' stalls of over 50 ms from 35 to 60 s, on 24 networks.

| | Networks with any | The most stalls | The most time lost, of 1,200 s |
|---|---|---|---|
| An edge is killed | 23 | 1,183 | 131 s |
| An edge hangs | 16 | 1,190 | 126 s |
| A rush | 23 | 742 | 75 s |

So it is the usual case on such links, and not a rare one. A stall lasts about 0.1 s, which is why the tests that allow 0.3 or 1 s pass.

**Test.** `TestWatchersOfTwoFullLinksSoonPlaySmoothlyAgain`
