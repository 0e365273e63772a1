# A drill that measures Kestrel, and not the machine

**The problem.** Simulated, match night waited 0.11 s. Drilled on 32 cores it waited up to 2.8 s, with the crowd and the delay taking half of the
machine. Lossy drills misled even on a half-idle one, since every packet went singly. And a shaper lets a train of packets go at once, so 40 kB
on a path of 1.5 Mbit/s took 187 ms where it should take 231. The work is in `c74b350`, `43018a5` and `fe72880`.

## A clock for each path

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the bytes wait | In the crowd's process, read at once. | Leaving them in the kernel saves a copy, about 0.4 cores, but takes more calls, and unread bytes change when TCP acknowledges. Not built. |
| When the clock starts | At the kernel's date for the bytes. | At the tick, every burst would be 2 ms later, and a late process would be late twice. |
| What is released | Whole TLS records, or single bytes with no TLS. | A reader can do nothing with part of a record. |
| Bytes behind a lost packet | Free, found from TCP's counts of packets in and out of order. | To charge them again would add about a round trip to every repair. |

In the simulation the same clock dates each frame, for 2% more time. It showed that `TestThePlanGoesByWhatTheLinkMeasures` had held by luck: on the
old network it failed on 11 of 12 seeds. The meter reads a path of 1,435 kbit/s as 1,030 to 1,640, with shorter trains and with late acknowledgements too.
The test now holds the median of twelve seeds to the old bounds, and each reading to wider ones.

The time to ask for 40 kB and get it, with BBR, in ms. Each figure is the mean of 900, and the last column's machine was busy.

| Round trip, jitter, loss | Ceiling, Mbit/s | Before | With trains and the clock | And with the jitter mended |
|---|---|---|---|---|
| 8 ms, none, none | 1.5 | 186 | 226 | 228 |
| | 10 | 36 | 43 | 46 |
| | 50 | 15 | 18 | 21 |
| 30 ms, 10 ms, 0.5% | 1.5 | 258 | 261 | 258 |
| | 10 | 80 | 79 | 78 |
| | 50 | 67 | **60** | 62 |
| 60 ms, 20 ms, 2% | 1.5 | 312 | 319 | 315 |
| | 10 | 176 | **170** | 174 |
| | 50 | 175 | **166** | 173 |

**Trains had made lossy links kinder**, which we had not foreseen. A train is acknowledged once, so it drew one jitter where five acknowledgements had each waited for
the unluckiest. `fe72880` drew for all five, and a fast path at 0.5% was still 5 ms quicker. The [review](drill-delay.md#independent-review) found the larger cause: a train
runs ahead of BBR's pace, so 15 kB at 2% came in 111 ms and not 164. **A lossy link's trains are now of two packets**, and the extra draws are gone. Side by side with `7725995`,
15 kB then took 128 ms against 128 at 2%, and 57 against 55 at 0.5%. Over twelve such cases the means were from 4% lower to 4% higher.

The rough night then takes 6.8 cores in place of 4.2. **No whole lossy evening has yet been drilled so on a quiet machine.** The five that were shared their cores with
other drills, said that the machine fell behind, and waited 1.7 to 4.7 s. The lossy rows below are with trains of 16 KiB.

## What the crowd costs

Match night's first 36 s on an Intel machine of 32 cores, once each, in cores. The second row is of its first 60 s.

| | Crowd | Delay | Wait p99, s |
|---|---|---|---|
| `7725995` | 10.25 | 2.50 | 0.124 |
| A tick of 4 ms, trains of 32 KiB, the delay's queue read and answered in batches | 10.42 | 2.07 | **2.64** |
| Memory reserved beforehand, in huge pages | 8.86 | 1.79 | 0.132 |
| 500 phones to a process, not 250, and trains of 64 KiB | 7.86 | 1.60 | 0.133 |
| The delay ticks every 2 ms, and takes a packet's date from the kernel | 7.39 | 1.36 | 0.132 |
| That, with cores set aside for the delay (dropped) | 7.38 | 1.28 | 0.130 |
| **That, with no cores aside and trains of 32 KiB** | 7.58 | 1.52 | 0.126 |

**We expected the tick to be the cure, and alone it saved nothing.** The crowd's heap grew by 11 GB in 4 s as everybody tapped, and the first touch of those pages stalled it.
Of what is left, 1.9 cores are SHA-256, 1.6 copies, 0.5 AES and 0.35 signatures, which no way of reading removes.

**Long trains ruin the baseline.** It waited 1.17 s with 16 KiB and 3.68 s with 64, so it keeps 16. For Kestrel, 64 KiB costs 5% less than 32, but where links are starved
its median wait was 0.075 s, against 0.065 with 32, 0.062 with 16 and 0.055 simulated. We kept 32, since a truer figure matters more than a cheaper one.

Whole evenings, in turn, on an AMD machine of 32 cores. The cost is the crowd's and the delay's cores for each Gbit/s played. In the first round the host withheld processor time.

| Round | Version | Cost | Late packets | Wait p99, s | Quality |
|---|---|---|---|---|---|
| 1 | `7725995` | 1.007 | 18% | 3.38 | 0.644 |
| | `43018a5` | Not kept | 1.1% | Not kept; phones stalled for up to 8.7 s | |
| | With 64 KiB | 0.718 | 0.6% | 6.58 | 0.864 |
| 2 | `7725995` | 0.902 | 6.8% | 0.81 | 0.871 |
| | `43018a5` | 0.747 | 0.11% | 0.47 | 0.912 |
| | With 64 KiB | 0.697 | 0.03% | 0.24 | 0.917 |
| 3 | `7725995` | 0.903 | 2.8% | 0.68 | 0.888 |
| | `43018a5` | 0.755 | 0.13% | 1.01 | 0.903 |
| | With 64 KiB | 0.727 | 0.11% | 0.89 | 0.914 |

**The aim of 0.7 of the old cost is missed**: it is 0.83, and 0.79 with 64 KiB. Every one of these runs said that its machine fell behind. When it does, a process of 500 phones seems to
stall for longer than one of 250 did. That was not measured apart. At 6,750 seats the same kind of machine kept up, and waited 0.133 s at 0.917.

In the first round 8.3% of the baseline's packets were late. With twice the threads for its delay, 0.09% were.

## Against the simulation

Each cell of drills has three runs. Those of the two lossy evenings are of `fe72880`, and the others of `43018a5`, which is the same where nothing is lost.
Other work shared the machine, and a run marked \* said that its machine fell behind.

| Evening | Seed | Wait p99, s: simulated | Drilled | Quality: simulated | Drilled, median |
|---|---|---|---|---|---|
| Rehearsal | 1 | 0.100 | 0.138, 0.137, 0.119 | 0.907 | 0.885 |
| | 2 | 0.110 | 0.130, 0.117, 0.119\* | 0.910 | 0.890 |
| Rough night | 1 | 0.273 | 0.310, 0.318\*, 2.45\* | 0.848 | 0.844 |
| | 2 | 0.258 | 0.285, 0.332, 0.825\* | 0.866 | 0.861 |
| Bad night | 1 | 0.563 | 0.604\*, 0.622\*, 2.30\* | 0.893 | 0.885 |
| | 2 | 0.499 | 0.562\*, 0.572, 0.951\* | 0.893 | 0.885 |
| Starved links | 1 | 0.164 | 0.260, 0.256, 0.211 | 0.928 | 0.925 |
| | 2 | 0.173 | 0.226, 0.241, 1.42\* | 0.931 | 0.925 |

No run had over 0.4% of its packets late. Before the jitter was mended, on quieter cores, the medians were 0.285 and 0.277 s for the rough night, and 0.591 and 0.547 s for the bad one.

**Starved links miss the aim** of 30% or 0.05 s. The slowest viewings are taps on a goal while three links run for 10 ms in each 100. Trains of 16 and 64 KiB both gave 0.23 s, and the
old drill 0.22. A simulated link does all its work in those 10 ms, and a real one cannot, but that is not proved to be the cause: with no link starved, one drill\* waited 0.184 s and the simulation 0.114.

On the bad night, 1 to 5 segments fall two rungs as the hall fills, which breaks promise 5. They did in each drill of seed 1 in the table and in the three before, and at times with seed 2. The simulation of seed 1 has one such segment too.
