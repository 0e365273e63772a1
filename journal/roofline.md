# The roofline: what a Gbit/s costs

**The aim** was 0.33 cores for each Gbit/s played on `edge-night`, with the drill's shaping and delay. **It is missed: we are at 0.49 to 0.51**, from 0.70 to 0.73. [The release's runs](main-job.md#the-runs-for-v050) are later than those here, and so is [the work on the edge's process](few-threads.md).

## The full hall

In turn, on an idle virtual machine of 32 AMD EPYC cores (Zen 3), seeds 1 to 3. `f23da6c` has a process for each link, and loses one link. `aaf19dc7` has three edges, and loses one at a goal.

| | Seed | Wait p99, s | p99.9 | Struck | Quality | Cores for each Gbit/s | Edges | Crowd | Delay | Busy; at the peak | Promises |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `f23da6c`, `match-night` | 1 | 0.103 | 0.19 | 0.12 | 0.943 | 0.71 | 11.5 | 8.5 | 2.2 | 79%; 85% | Held |
| | 2 | 4.2 | 5.9 | 6.2 | 0.855 | 0.73 | 11.1 | 8.4 | 2.8 | 80%; 87% | The host was overloaded. 5 broke |
| | 3 | 0.083 | 0.13 | 0.10 | 0.938 | 0.70 | 11.2 | 8.6 | 2.2 | 78%; 83% | Held |
| `aaf19dc7`, `edge-night` | 1 | 0.144 | 0.30 | 0.21 | 0.931 | 0.51 | 8.2 | 8.3 | 2.0 | 67%; 88% | Held |
| | 2 | 0.153 | 0.33 | 0.21 | 0.929 | 0.51 | 8.3 | 8.6 | 2.1 | 68%; 88% | **5 broke** |
| | 3 | 0.139 | 0.28 | 0.19 | 0.930 | 0.49 | 7.8 | 8.1 | 2.0 | 65%; 88% | Held |

On seed 2, 23 s in and with no fault, one fan waited 1.8 s and six segments were two rungs under fair. It was not traced. The largest edge took 430 MB and 11,600 files.
The slack is for a quiet host: in shorter runs of earlier commits, in which it withheld 2 to 10 cores, fans waited 0.9 to 8 s. The hall does not fit on 16 cores, and twice the hall was not tried.

## Where we stand

The floors were measured on a Zen 5, where a hall of 1,350 to 2,250 seats costs 0.43 to 0.47. The shares are of one profile there, at 4.5 Gbit/s and 0.39 cores for each on the wires, before the views of the cache.

| Cores for each Gbit/s | Floor | An edge | Share |
|---|---|---|---|
| Encrypting, with TLS's copies | 0.011 to 0.022 with VAES, which Go lacks | 0.065 | 17% |
| The kernel's own sending, and restarting BBR | 0.024 to 0.038 | 0.045 | 12% |
| `TCP_INFO`, and what is made of it | 0.005 to 0.007 | 0.033 | 8% |
| Reading phones | 0.003 to 0.004 | 0.028 | 7% |
| Deciding | | 0.048 | 12% |
| Waking | | 0.021 | 5% |
| Supply, plans and the rest | | 0.052 | 14% |
| The emulation: the shaper, the phones' TCP, and interrupts | 0.042 to 0.057 | 0.098 | 25% |
| All | 0.09 to 0.14 | 0.39 | |

The profile is flat, and its time goes by the write: 9.4 a second for each viewer, of 25 kB. [Fewer of them](cost-of-messages-on-air.md) lost on wires. Trains of 64 KiB
would spare the emulation a third of its packets by our estimate, but would only make the drill kinder, so they were not tried.

## What each change gained by itself

One build's cost moves by a tenth between runs here, so small gains are read from profiles.

| Change | Gain |
|---|---|
| Three processes for 60, with all of this round's changes | 0.71 to 0.51 |
| Counting the paths in flight without reading them; fewer pointers for a write; huge pages | Not measured apart. `Polls` was 5 to 6% of a link, and is 1.2% |
| 12 KiB of garbage for a path, not 32 | An edge's memory in the steady hall, from 560 to 390 MB. Its cost did not show |
| A worker's [view of the cache](dial-storm.md) | None in the steady hall. It is for the ticks in a storm of handshakes |
| No ML-KEM | A tenth of the edge's work for a dial, and a seventh of the crowd's |
| Resumed sessions | The certificate was 8% and 11% of those. Not every dial can resume |
| A phone asks the kernel about sleep only when the date has moved | 3.2% of the crowd |
| A phone's timer grows its stack at once | Up to 2.3% of the crowd |
| Wires of one delay share a netfilter queue | Resizing the queues' tables, at a goal, from 16% of the delay to 5% |
| A thread of the delay has 2.5 Gbit/s, not 4 | With the last row, late packets from 5% to 0.4% |
| A phone puts its timer off, where it used to wake for nothing | Those were 25 to 55% of its timer's wake-ups, but cheap ones. The timers' share of the crowd fell from 13.6% to 11.9% |
| Each of the crowd's connections has its own lock | None that could be measured. A process's second thread no longer waits for the first's system calls |
| An edge's garbage for its paths is added to that for its video | Worked out, not measured: half the collections on Wi-Fi, for 32 MB. They were about a tenth of an edge as another died |
| The Wi-Fi's router looks for no sockets | At most 2% of the delay, by the profile |

The crowd's gains are spent on the second thread that a process gets when it is behind, so it costs what it did.

The aims for [one edge](../docs/performance.md#what-an-edge-costs) are missed too: it carries 1.1 to 2.7 Gbit/s a core and not 5, and takes up to 30% more than nginx for each Gbit/s, or twice as much with short trains.

## Wrong guesses

On a host that withheld three to five cores, `edge-night` waited 1.4 s and `wifi-hall` 18 s (`653a9c81`, seed 2). Fans again stalled 21 s in, as the house became full. Three of the four whom we
looked at were in one of the crowd's 18 processes. That points to the drill, but we could not reproduce it.

- **That a crowd process which has fallen behind stays behind.** Stopped for 1.6 s, and then given a quarter of the time, one caught up and dialled almost nothing.
- **That putting an edge's heap in huge pages holds up its ticks.** It takes up to 0.3 s of a core while the heap grows, but no tick was over 48 ms late, nor in an edge without it.
- **That smaller crowd processes would help.** With 250 phones each the crowd took 11.3 cores and not 9.5, and waited as long.
- **That a phone could reuse its buffers at a tap**, which is when it makes garbage. A path on probation keeps pieces across a tap, so that would corrupt them.

## Short trains

1,350 seats on 8 cores, twice each, in turn.

| `tcp_tso_rtt_log` | Packets from phones | Cores for each Gbit/s | Wait p99, s |
|---|---|---|---|
| 31, the drill's | 705,000 | 0.43, 0.47 | 0.056, and 0.46 when the host withheld 7 core-seconds |
| 13, which the package installs | 716,000 | 0.51, 0.50 | 0.056, 0.048 |
| 9, Linux's own | 1,560,000, for half the video | 1.09, 1.31 | 2.2, 13 |

With 9 the delay's threads did not keep up, so those waits are the drill's. With enough of them (`kestrel-lab throughput --short-trains`) a core served 360 viewers, against 1,125.
BBR sizes a train by its pace and its least round trip, and no socket option sets a floor. So the cure is the machine's setting, and a large edge says at its start if that is missing.
No real card was measured.

## The wait's floor

A tap needs a round trip, and then 50 kB: the first part of the lowest rung. Over all of a phone's paths that takes 17 ms at the median of `edge-night`'s seats, and 33 ms at p99. With one path
gone, as when an edge has just died, it takes about 25 and 105 ms. The edge's tick, the phones' and the delay's add about 5 ms.

| Wait, s | Median | p99 | Struck, p99 |
|---|---|---|---|
| The floor | 0.017 | 0.033 | Up to 0.1, if all had lost a path |
| Simulated, 900 seats, an edge killed at a goal | 0.026 | 0.07 | 0.08 |
| The same, drilled with cores to spare | 0.031 | 0.08 | 0.09 |
| The full hall on 32 cores | 0.034 | 0.14 | 0.21 |

So a small hall is near the floor for those whom the fault strikes, and what the full one adds is the queue for cores in the second after the kill, and while the edge gets its links back.
Why `f23da6c` waited longer than `9105861` was not looked into.

## After the whole machine has stood still

Every process of a drill of 900 seats got SIGSTOP, and then SIGCONT. Two runs. The kernel's TCP ran on.

| For, s | A fan lost at most, s | The first plan came after, s | The hall played its rungs again after, s |
|---|---|---|---|
| 1 | 0.83, 0.79 | 0.2, 1.7 | 4, 6 |
| 2 | 1.85, 1.57 | 1.7, 1.7 | 6, 6 |
| 3 | 2.69, 2.30 | 1.4, 1.8 | 6, 6 |

Nobody loses more than the stop. **The aim of 5 s is missed by one**: the controllers hold an election, and phones then climb a rung with each segment.
