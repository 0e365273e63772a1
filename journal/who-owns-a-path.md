# Who owns a path

**The problem.** With a 60 ms round trip and 2% loss the slowest 1% waited over 20 s, on a network where plain TCP carried
the same load easily. The link kept a window of its own above TCP's: the measured rate times the least round trip, over all
unacknowledged bytes. One lost packet held that window shut, the measured rate fell, and the window shrank again
([the old meter](link-meter.md), [the old limit on paths](link-fill.md)).

All figures are simulated unless they say otherwise, one run each. The small evenings have 900 to 1,800 seats for 60 to 80 s.

## The two designs

- **The kernel's window.** The link bounds only what is *unsent* in a socket, to 16 ms.
- **Our own, done right** (`ae38145`). Two smoothed round trips and 16 ms of the measured rate, not counting what has
  arrived beyond a loss.

| Evening | Design | Wait p99, s | Quality | Waste |
|---|---|---|---|---|
| Clean, with a goal and a deep sag | `v0.2.0` | 0.214 | 0.870 | 0.4% |
| | The kernel's | 0.126 | 0.874 | 0.3% |
| | Our own | 0.122 | 0.875 | 0.9% |
| 30 ms, 0.5% loss | `v0.2.0` | 2.09 | 0.806 | 2.0% |
| | The kernel's | 0.367 | 0.843 | 1.1% |
| | Our own | 0.388 | 0.837 | 2.1% |
| 60 ms, 2% loss | `v0.2.0` | 13.5 | 0.572 | 13.9% |
| | The kernel's | 0.732 | 0.842 | 1.8% |
| | Our own | 0.724 | 0.835 | 3.0% |
| Six links of nine sag by a quarter | `v0.2.0` | 0.248 | 0.919 | 0.3% |
| | The kernel's | 0.126 | 0.927 | 0.1% |
| | Our own | **6.98** | 0.882 | 4.5% |
| Twelve random nights, the mean | The kernel's | 0.382 | 0.785 | 1.3% |
| | Our own | 0.398 | 0.782 | 1.9% |

In drills the two took the same CPU on a clean network, side by side (2.22 and 2.16 cores for nine links), on a machine too busy for their waits to count.

We kept the kernel's. Under loss the two wait alike, so the cause was counting the bytes behind a loss, more than having a window.
Ours wastes more, since bytes that have left cannot be moved. Its collapse in a sag is partly unfair: it was given the other's rules
for measuring, and a window made of the smoothed round trip grows with the queue that it causes. We did not mend that, and did not build QUIC.

**Not `TCP_NOTSENT_LOWAT`.** The link reads `TCP_INFO` anyway, and its core takes no wake-ups from sockets. We did not measure the difference.

**BBR's probe.** [It cost a tenth of a second](simulated-evening.md), so links now restart BBR on each connection every 6 s.

## One estimator of the wire

| Tried | What happened |
|---|---|
| Serve as many paths as would fill the *told* rate, so that the estimate limits nothing | In a sag 70 paths shared the wire. BBR sizes its window by the least round trip, so behind that queue a path of 17 Mbit/s fell to 0.3. Wait p99 0.80 s |
| **Fill the *measured* rate, and keep the pace** | 0.16 s, and 0.13 once the limit widened more slowly |
| That, and a pace 5% above the measured rate | No gain in wait, and 0.006 less quality |
| That, and a pace that probes up and down | 0.05 to 0.08 less quality |
| Never lower a path's rate while the wire looks crowded | Under loss, rates that were too high made it look crowded for good: twice the waste |

Three mistakes that tests found:

- In a deep sag every path's rate fell before the wire was blamed, and then the link no longer looked busy. Now no path is
  blamed while a busy link delivers under 85% of its pace.
- A link that is judged only by what it *writes* hears of a sag late, since sockets soak up the difference. Two low
  measurements of what *arrives* now count too.
- On wires of 15 Mbit/s the headers of short packets are 13% of the traffic. They were not counted as delivered, so healthy links sagged.

**Light segments.** On a night whose segments run from 0.6 to 1.4 times nominal, wires stood half idle in light scenes. Offering more at once,
up to what the link declares, gained 0.005 to 0.013 of quality, for an eighth more changes of rung and the same wait. Following heavy scenes
quickly too lost 0.01 on one evening of three, and ignoring them broke promise 5 on another.

## A path's rate

We first took the kernel's own samples (`tcpi_delivery_rate`), and that passed every lossy drill. It was wrong twice over.
A shaper lets 16 kB through at once after a rest, so with no delay the kernel read gigabits: a third of the hall waited 0.35 s where it had
waited 0.10, and broke promise 5. And a path of 1.5 Mbit/s read as 1.9. A test had shown the second, and its bound had been widened.

Now the link times a path itself, while its socket is kept full. At first that took a wait for a timeout for the path's rate,
and one such sample turned 28 Mbit/s into 1.5. So waits for repairs are left out, and it takes two low samples in a row.

How far to trust the kernel's window, with no delay in a drill, and simulated with a 4 ms round trip, 40 ms of jitter and 1% loss:

| A socket is refilled at | In flight beyond three round trips | No delay: wait p99, s | Jitter: wait p99, s | Jitter: quality |
|---|---|---|---|---|
| The kernel's rate | Is not counted | 0.169 | 0.674 | 0.678 |
| That, up to twice the estimate | Is not counted | 0.147 | 0.498 | 0.732 |
| **That, up to twice the estimate** | **Counts as unsent** | 0.123 | 0.473 | 0.773 |
| The estimate | Counts as unsent | 0.126 | 0.557 | **0.620** |

So a loose bound of our own came back. The last row is the old fault again, in a milder form. With the final way of measuring,
the third row's quality under jitter is 0.733, and promise 5 still breaks there for 4 segments. Jitter of ten times the round trip is the worst network that we know for this design.

## The phone's patience

It was 400 ms, and 400 more for each false alarm. It is now 400 ms, two round trips and the longest recent hold-up. On the lossy evenings that
moved the wait p99 by 0.02 s. We also tried to give a link two round trips more to vouch for a fetch, and took that back when a test of lying links failed.

## What was left

Five or six of 26 random nights still break promise 5, for 1 to about 150 segments. The large cases are runs of segments at 1.4 times nominal: links are late at every rung,
and a late fetch falls straight to the lowest. Four rules for that (hold the floor for longer, settle sooner, fall only for a real gain, fall one rung at a time)
mended at most one evening each, and none was kept.

A sag on a lossy network is weak too. With 60 ms and 2% loss, and three links of six sagging for 15 s, the wait p99 was 1.1 to 1.4 s over three seeds, with up to two
long stalls, and one seed broke promise 5. Paths' rates drift down during the sag, so the link serves ever more of them at once.

## Cubic

With Cubic and 2% loss every path carries about 1 Mbit/s. At first the link took that for a slow wire, since it had guessed 20 for each: the wait p99 was 29 s.
Now a path that runs at its congestion window is not put down to the wire, and the first 40 s of the same evening wait 2.1 s, with 35 and 41 long stalls in two drills. In the first, all but one came
within 15 s. Trusting BBR's window in the same way doubled the wait in a sag on a lossy network, so only other windows count.

## Whole evenings

The drills are of `5eb09f1` on seed 1 and `18e6009` on seed 2, and every promise held. The machines are 21 separate ones with packets of 1,500 bytes, a few commits earlier. The simulation is of `3b8fb41`.

| Evening | Run | Wait p99, s | Quality | Waste |
|---|---|---|---|---|
| Rough night: 30 ms, 0.5% | Drill, seed 1 | 0.286 | 0.851 | 0.7% |
| | Drill, seed 2 | 0.293 | 0.863 | 0.8% |
| | Simulation | 0.262 | 0.849 | 0.5% |
| Bad night: 60 ms, 2% | Drill, seed 1 | 0.606 | 0.891 | 1.1% |
| | Drill, seed 2 | 0.531 | 0.893 | 0.9% |
| | Separate machines | 0.640 | 0.893 | 1.1% |
| | Simulation | 0.582 | 0.892 | 0.9% |
| Tired links | Drill, seed 1 | 0.192 | 0.917 | 0.4% |
| | Drill, seed 2 | 0.200 | 0.923 | 0.4% |
| | Simulation | 0.156 | 0.928 | 0.2% |
| Match night | Simulation | 0.110 | 0.919 | 0.1% |

**The lossy drills did not hold at `3b8fb41`.** The same machine then needed 1.6 to 1.9 times the CPU for the same evenings, and the drill's delay let 19% of packets go over 5 ms late.
The rough night waited 0.65 s at a quality of 0.685, the bad night 0.81 s at 0.842, and each broke promise 5 for two segments. The two commits then took turns on the rough night's
first 45 s, twice each, and were alike in CPU and in late packets: `5eb09f1` waited 0.56 and 0.63 s at 0.83 and 0.81, and `3b8fb41` 0.46 and 0.54 s at 0.82 and 0.79.
So we put it down to the machine. The later commit has yet to be drilled on a quiet one.

**Match night's drill does not hold.** It waited 0.40 s at 0.915 on 32 cores that were 77% busy, with every promise kept. At 84 to 88% busy it waited 2.5, 3.3, 2.0 and 1.9 s,
at qualities of 0.66 to 0.83, with the crowd held up for seconds. `v0.2.0` was not run beside it, so we do not know whether shedding bitrate makes such a machine better or worse.

## The rules of the estimator

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

### The kernel owns each path

Congestion control decides how many bytes are in flight to a phone, and TCP repairs what is lost. The link decides
only whose bytes go next, and writes at 99.5% of the rate in the venue file, so that the queue stays in its own process.
It leaves a socket 16 ms of unsent bytes, and cuts a longer part into pieces. That is at least four packets, or half a second of a path that is slower still.
Where handshakes, one for each viewer, have shown jitter it is up to 128 ms more, since acknowledgements then come in bunches. Bytes in flight
beyond three to six times what the path holds in its usual round trip count as unsent too, since BBR overshoots that far on a very short round trip.

Links choose BBR for their sockets (`congestion_control` in the venue file). At most twice a second, on a path that has no queue,
they have it start afresh, which keeps the window. A part is too short for BBR to find that a path has become faster, so its
estimate would otherwise only fall. It would also nearly stop for 200 ms in every 10 s to measure the round trip, and hold up any tap that came then.

### What is measured

| | From | Who hears |
|---|---|---|
| A path's rate | What arrives while the path has more to carry than it can, which is while bytes that were written over a round trip and its jitter ago are still on their way. It leaves out the waits for repairs. The phone's signal, or else 20 Mbit/s, is only the first guess. It takes two low samples in a row, that the wire does not explain, to lower the rate, or a second in which nothing arrives while other paths are served. Two high ones raise it at once. On a slow wire, low samples that its share explains count only over 20 s. Of a path that has had no backlog for 2.5 s, the plan alone hears twice its rate, and then more, soonest if it has once carried more. The rate follows only as the path carries such a load. On a path that loses packets and has no queue, the plan hears the best that it has lately done, until every sample for 1.5 s has been under half of that. | The phone, in each status, and never as more than the wire's rate. The controllers, from the link itself |
| The wire's rate | What all paths deliver in 200 ms or two round trips, or in four once it is known to be slow, while over a twelfth of the link's viewers, and at least four, have a backlog. It stays down only if a trial bears that out. | The plan: a sudden fall at once, any other after its trial. If it is of over a third, and nothing arrived for 50 ms, only when two measurements agree. A dead wire after 1.4 s |
| What may be booked | The wire's rate, less headers, messages and retransmissions. | The plan |
| The slack | How long before their deadlines pieces are leaving. It leaves out a twelfth of the viewers, who may be lying, and on a small link up to three who have just tapped. While a quarter of the wire is free, it also leaves out paths that wait only for themselves. | Phones, in each status |
| How far behind the camera | When each phone's subscription says that a segment is to play, less when it reached an origin. | The console, and the link's metrics |

Bytes that have arrived behind a lost packet count as delivered. So loss and jitter, which make bytes late and leave rates
as they were, do not look like a slow wire. Nor does a weak phone, since what its socket does not take goes to the next in the queue.

Many weak phones at once do look like one, as when a crowd stands up, and no delay tells the two apart. So the link makes a **trial**. It does so when it suddenly delivers
far less than its paths have lately carried, or when four measurements in a row agree though most bytes come over paths that have more to carry.
It lets the queues empty, writes 20 to 30% less than it was delivering for one measurement, and compares each path with itself a moment earlier. It goes by their sum or by the median path, whichever has sped up more. So phones that stall on purpose cannot hide a sag, unless they and the very weak paths are half of those compared.

| If the limit was | Then | And the link |
|---|---|---|
| The wire | The paths that are served speed up, and far fewer have a backlog. | Takes what it delivered as the wire's rate. That holds for 6 s, and the wire is then tried again when it is next full. |
| The paths | Each is as slow as before. | Goes back to its earlier estimate, and makes no trial at a like rate for 3 s, then 9, then 27. |

For the first 250 ms of a sudden fall, each socket is fed as if 32 paths shared what the wire delivers. Filled at their own rates they would hold seconds of it, and TCP would time out and send those bytes again.
A fall to under a third can still leave such copies in the way. So if its trial shows no relief, the estimate is only doubled, and the wire is tried again when it is next full.

A result between the two is tried again at once. A wire that the last trial found slow is first given only a quarter more. A trial takes about half a second, and longer if the queues hold seconds.
Where all paths are weak it costs the fans a little of what they have in hand. No trial is made for under an eighth of a wire that is thought whole, nor on one with under four viewers, nor at under a sixteenth of it unless its paths have lately carried far more.

The link writes to a slow wire at 99% of its rate. So the queue stays in the link, a tap goes first, and paths are measured at their own rates and not at their shares.
After an eighth of the time for which it has been slow, and at most 2 s, it writes a quarter more at each measurement (twice as much in a sag's first 4 s), until the wire is full again, which corrects the rate, or more arrives, which raises it.

A slow wire is not taken to be whole just because it is idle, since the plan and the phones may only be sparing it. Its rate rises at once when a burst
passes faster than it could have. After each 3.5 s in which nothing filled it, the rate also rises: by half if it is mostly unused and unbooked, and by an eighth if it is only unused, or is used nearly in full.
A wire that was dead has shown no rate, and is then offered in full again.
