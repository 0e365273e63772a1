# A whole evening in virtual time

**Problem.** Kestrel was tuned one noisy three-minute drill at a time, on a network with no delay and no loss. The first
[simulation](simulation.md) checked safety only, with a FIFO for the link. Nothing could try a change on a hundred evenings,
or show why a wait was long.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The network | Packets, with TCP's window, acknowledgements and recovery, and BBR | A fluid model of rates. The collapse under loss comes from bytes held up behind one packet, which a fluid does not have. Not built |
| Its shape | The drill's: the same shapers and bursts, and the whole round trip on what phones send | Half each way. It takes an event more for every packet of video, and the two could not be compared tap by tap |
| A link with no loss | Trains of packets move as one, as in the kernel | Single packets. Match night has 270 million |
| The queue of events | A timing wheel with ticks of 0.1 ms | A heap. Not measured |
| Video | A segment's bytes are a slice of one array that nobody reads, and its place there names it | Real bytes. Match night has 400 GB to copy and hash. Storms, which are tiny, do use real ones |
| The store | Logs, elections and members, under the real `rejoin` | One linearizable value, as before. It could not apply an old or an empty disk |

## Against the drill

Seed 1 of each scenario, with the product as at `v0.2.0`. The drill ran on 32 cores, with at most one simulation beside it.

| Evening | Run | Wait p99, s | Quality | Stalls over 1 s | Promise 5 |
|---|---|---|---|---|---|
| Rehearsal | Simulation | 0.128 | 0.910 | 0 | held |
| | Drill 1 | 0.105 | 0.908 | 0 | held |
| | Drill 2 | 0.114 | 0.908 | 0 | held |
| | Drill 3 | 0.136 | 0.909 | 0 | held |
| Match night | Simulation | 0.216 | 0.917 | 0 | **5 segments two rungs under fair** |
| | Drill 1 | 0.322 | 0.911 | 0 | held |
| | Drill 2 | 0.243 | 0.915 | 0 | held |
| | Drill 3 | 0.283 | 0.912 | 0 | **1 segment two rungs under fair** |
| Rough night | Simulation | 1.69 | 0.776 | 23 | broken |
| | Drill 1 | 1.58 | 0.788 | 24 | broken |
| | Drill 2 | 1.54 | 0.791 | 26 | broken |
| | Drill 3 | 1.52 | 0.793 | 20 | broken |
| Bad night | Simulation | 29.2 | 0.558 | 2,263 | broken |
| | Drill | 22.4 | 0.577 | 1,171 | broken |

The simulation is harsher under loss, by a tenth on the rough night and by twice the long stalls on the bad one. We did not find why.

On the rehearsal the slowest taps are the same taps: the three that weak paths decide took 132, 108 and 105 ms here, and
137, 108 and 97 ms in a drill. Viewer 273 of match night falls to the lowest rung at 15.1 s in many simulations, and did so in one drill.

**One thing was fitted.** The hosts add 0.3 to 2.3 ms to a round trip, as the drill's delay does. With a constant 1.5 ms the
rehearsal's wait was 0.131 to 0.164 s over five seeds, and it is now 0.115 to 0.141. We think that with no noise no connection ever
saw a new least round trip, so all of them probed for one at the same moment.

## What it found: BBR's probe costs a tenth of a second

With delay and BBR the slowest 1% wait over 0.2 s, where they waited 0.10 s with neither. These are the first 24 s of
match night, with one thing changed at a time:

| Change | Wait p99, s | Quality |
|---|---|---|
| None | 0.237 | 0.825 |
| A path's window of 24 ms, not 16 | 0.237 | 0.825 |
| Of 10 ms | 0.226 | 0.825 |
| Fewer paths served at once | 0.238 | 0.825 |
| A pace of 98%, not 99.5% | 0.232 | 0.816 |
| BBR never leaves its start-up | 0.236 | 0.825 |
| No congestion control | 0.118 | 0.831 |
| **BBR never probes for the round trip** | **0.117** | 0.831 |
| BBR is started afresh when a connection is idle and its round trip is 5 s old | 0.118 | 0.831 |

When its least round trip is 10 s old, BBR cuts the window to four packets for 200 ms, unless the first acknowledgement
after an idle spell brings a new one. It does not trust that of a lone short packet. So a path that carries only ticks stays
overdue, and the probe begins with the first two short frames that are in flight together, which is what a tap sends.

**A wrong guess.** We let the first 1,500 bytes of video ride with the answer to a tap, so that its acknowledgement would count. The
wait stayed at 0.23 s: the probe had mostly begun with the frames before it. Doing so for every request also cost 0.015 of quality.

The last row is what switching a socket's congestion control away and back should do. Links [now do so](who-owns-a-path.md).

## Speed

| Evening | Time on one core |
|---|---|
| The rehearsal | 2 s |
| Thirteen random nights of a few hundred seats, twelve of them side by side | 6 to 35 s; the median is 17 s, and five took over 20 s |
| A rough night, 1,800 seats | 130 s |
| Match night | 415 s, and 545 s on a busy machine |

The profile is flat, and looks like cache misses: no function has over 5%. Collecting garbage less often, and starting empty queues at the
front of their memory, together gained nothing. Threads for groups of links are possible, since nothing from a phone takes effect within 0.3 ms, and were not built.

## Storms

The first simulation's storms, checks and seven mutants now run on this one. 3,000 seeds hold. What went wrong on the way:

- The fence's mutant survived, because the model would not let a link connect to a paused controller, as a kernel does.
- Then one storm in a hundred never recovered. The model wiped a rejoining replica's disk at once, where the real one first has a
  majority take its vote away.
- A review found that the storms had lost their real bytes, their jumbled paths and their slow steps. They have them back.

Four mutants are caught less often than before, since a real link seldom spends its whole budget, and TCP keeps order: the budget's in 18 seeds
of 300 (it was 296), the epoch check's in 92 (157), the fence's in 9 (40) and the grant's age in 7 (11).

## The model, and how near it came to the drill

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

### What is real, and what is a model

| Part | In the simulation |
|---|---|
| Phones | The real `internal/core/phone`, with its dialling |
| Links | The real `internal/core/link`: paths, queue, pump, meters, ledger and batches, on the real tick |
| Controllers | The real intake, leadership, solver, division of a plan, and rejoining |
| Between link and phone | A model, packet by packet (`lab/sim/network`): the wire's rate, each path's ceiling, queues, delay, jitter and loss. No run of bytes reaches a phone's program over a packet ahead of its path's ceiling. Over it, TCP with BBR, selective and delayed acknowledgements, and retransmission. The handshakes of TCP, TLS and WebSocket take their round trips |
| Between nodes | Ordered connections that a cut holds up, and that close after 1.5 s of silence |
| The controllers' store | Raft as seen from outside: elections by the best log, and writes that need a majority. Disks can be empty or old, and a replica that returns copies a log as the real rules decide, by its machine's note and the others' word on incarnations and long stops |
| The relay tree | The real `internal/core/relay`. The origins' wires have no limit, so nothing waits for a turn: that package's own tests have narrow ones |
| Origins | A part is published as it is filmed, by each origin that runs. Their own core has another simulation |
| Video | Names in place of bytes. A piece of the wrong segment, or from the wrong place, still fails its check |
| Processor time | None, but for a solve, and for a link that a test squeezes. A paused or starved process hears nothing until it runs, and its kernel goes on acknowledging |

Stock HLS players, hostile phones and pages are not simulated.

### How close it comes to the drill

On `v0.3.0`, with seed 1 and one drill each:

| Evening | Wait p99, s: simulated | Drilled | Quality: simulated | Drilled |
|---|---|---|---|---|
| Match night | 0.061 | 0.066 | 0.941 | 0.945 |
| The same, 1 s behind the camera | 0.067 | 0.074 | 0.941 | 0.948 |
| A full house | 0.046 | 0.050 | 0.957 | 0.959 |
| Dying links | 0.047 | 0.051 | 0.959 | 0.962 |
| A herd | 0.059 | 0.064 | 0.930 | 0.931 |
| Failover | 0.047 | 0.051 | 0.903 | 0.905 |
| A quiet night | 0.071 | 0.075 | 0.930 | 0.930 |
| A rough night: 30 ms, 0.5% loss | 0.187 | 0.191 | 0.869 | 0.869 |
| A bad night: 60 ms, 2% loss | 0.395 | 0.405 | 0.911 | 0.907 |
| Links short of processor time | 0.160 | 0.184 | 0.967 | 0.950 |

The drill waits at most 0.025 s longer, and the two agree within 0.02 on quality. They differ most where nodes are starved of processor time,
which a simulated one never spends. A hall of a few hundred seats takes 2 to 30 s to simulate, and match night 7 to 8 minutes.
