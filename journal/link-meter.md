# Keeping the queue in the link, and measuring wire and paths

**The problem.** Deadline order counts only for bytes that are still in the link's process. Whatever waits in a
socket or in the access point is first come, first served, and a link left to saturate has a round trip of 450 ms.
And both the wire and each path change rate without notice.

**Not `TCP_NOTSENT_LOWAT`.** It bounds the unsent bytes, but the queue that matters is beyond the link's machine,
and those bytes count as sent. The link reads `TCP_INFO` instead and bounds what is *unacknowledged*: a round trip
plus a window of time at the path's rate. It writes at 99.5% of the wire, headers included, from one goroutine that
never blocks.

## How large a window

One goal, 3,150 seats, one run each. "Over ideal" is the median start-up less its bytes at the phone's ceilings.

| In flight on a path | p50 | p99 | over ideal | waste |
|---|---|---|---|---|
| 25 ms, and 65 ms while a fan waits (`0afe344`) | 0.060 | 0.122 | 11.7 ms | 0.57% |
| 25 ms, and 16 kB more while a fan waits | 0.051 | 0.114 | 3.2 ms | 0.33% |
| 25 ms | 0.051 | 0.114 | 3.4 ms | 0.23% |
| **16 ms** | **0.049** | **0.113** | **2.3 ms** | **0.08%** |

Our guess was the first row: hand a waiting fan all of its bytes at once, so that no late timer can idle its path.
It was the worst. The likely reason is that bytes written early are paid for early, so other traffic resumes while
they still trickle out and the wire is oversubscribed; and bytes that have left cannot be moved to another path.

## Wire or phone?

Both show as bytes acknowledged late. If half of all bytes in flight are late, on enough viewers' paths, it is the
wire; the link then holds the backlog steady for 150 ms and takes what drains as the true rate. A phone that has
closed its window is no evidence of either. The pace drops to 94% of the measurement to clear the backlog and rises
ever faster until the wire pushes back again.

Links of 300 and 288 Mbit/s that silently sagged to 220 granted 203 and 200 Mbit/s in every slot from the next on
(204 is the true rate less headers and slack), and were back at their full rate 1.5 s after the sag ended.

**The cost.** Each probe, about every 2 s, builds a backlog of some 50 ms, and start-ups on a sagging link took up
to 0.52 s. We left that.

## A fade that hid

A path that fell to 400 kbit/s was believed at 4.8, then 9.7, then 19 Mbit/s. Its rate was sampled only while it had
bytes in flight at two polls in a row, and the shaper handed over each whole window at once after a long wait, so no
sample ever finished, while an unconfirmed measurement doubles every 10 s. Now the link also times how long a marked
byte takes to be acknowledged, and believes two slow marks in a row.
