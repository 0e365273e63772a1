# How many paths a link serves at once

**This design has been [replaced](parts.md).** It fetched whole segments. `7725995` holds it.

**The problem.** With cores to spare, match night waited 0.097 s, which is the floor. At full size it waited 0.12 to 0.15,
and we had put all of that down to processes queueing for cores. Then longer writes, tried [to save CPU](cpu-cost.md), took
a hall with idle cores from 0.097 to 0.113. So it was not only the cores.

We split each first segment's time into asking, the least that its paths need, and the rest. The slow viewings were
strong phones that needed 30 to 50 ms and took 150. They were getting an equal share of the wire, not its head.

**The cause.** The link wrote at 99.5% of the wire's rate to the earliest deadline *that had room in its window*. Whenever the wire
fell a little behind, the windows at the head stayed full, and the pace went to paths ever deeper in the queue. Each added its
window to the network's queue, which half a percent of slack drains only in seconds. The meter does not notice 20 ms.

**The fix** (`f126365`). Going down the queue, the link adds up the rates of the paths whose windows are full and flowing,
and stops at 120% of its wire. A waiting fan is always served, and a late or stuck path counts for nothing.

| One run each | Wait p99 at the goal, s | Time beyond the paths' need, p99 |
|---|---|---|
| 2,250 seats, side by side: no limit | 0.151 | 79 ms |
| 120% | 0.124 | 58 ms |
| 120%, and 48 ms windows where no fan waits | 0.138 | 78 ms |

On match night at full size, seed 1, the first goal's worst two seconds went from 0.195 to 0.106 and the evening from 0.149 to
0.112. The long writes were taken out between those two runs, so the gain is of both. Only 120% was tried.

**What it broke.** The meter knows a sag only by the queue that builds on the wire, and the limit prevents that queue. On `herd`,
forty links sagged by a quarter and went on declaring their full rate for all 15 s. Many fans stalled briefly, and the p99
was 0.47 s (`eba6573`). Match night, the random evenings and the promises' check had all passed, since their sags are deep. Now a link that
the limit has kept under 95% of its pace for 200 ms lifts it for 1.5 s, and the meter sees the sag: 0.101 s, and no stall at all (`f8254ac`).

**Wrong guesses.** We first blamed those stalls on phones holding on to a rung, which had changed the same hour. And we thought that a long window could only delay a tap on the same path. It delays every tap on the link.
