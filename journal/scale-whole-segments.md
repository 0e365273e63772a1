# Scale, when phones fetched whole segments

These runs are of the protocol before parts. [Real machines](real-machines.md) has those since.

Kestrel Hall runs at full rate on 90 machines and holds every promise, also with delay and loss, and while machines fail. The stadium,
100,000 viewers on 666 links, was run only **thin**: every viewer, connection, report and request was real, and all rates and sizes
were a twentieth. On 177 machines, and then on 728 with one for each link, it held every promise and met its targets for the wait and the quality. **The slot's target is missed**:
the last link has its grants after 340 and 372 ms at p99, not 250.

Waits, quality and promises are an independent judge's, and the rest is from the drill's records. Each run was made once. The machines were virtual,
and their speeds differed by up to twice. They were joined by tunnels that run on their own cores and cost about twice what Kestrel does.
Now and then a machine's network stops for 0.2 to 1.5 s, which no judge knows of. [drill.md](../docs/drill.md) says how to run a drill on many machines.

## Kestrel Hall at full rate

16 Gbit/s. A machine for each link, controller and origin, and 24 for the crowd; MTU 16,000. Promises 1 to 4 held in every run.

| Run | Build | Wait p99, s | Quality | Stalls over 1 s | Steady segments two rungs under fair (promise 5) |
|---|---|---|---|---|---|
| **Match night** | e8c8b3b | **0.14** | **0.921** | 0 | 0 |
| **The same with a 30 ms round trip, 5 ms jitter and 0.5% loss** | e8c8b3b | **0.24** | **0.915** | 0 | 0 |
| **Full house for 400 s, as machines fail** | e8c8b3b | **0.14** | **0.961** | 0 | 0 |
| Match night; with delay and loss; as machines fail | 9f0fb78 | 0.13; 0.24; 0.13 | 0.928; 0.920; 0.959 | 0 | 47; 64; 35 |
| The same three | 31c271c | 0.10; 0.24; 0.10 | 0.922; 0.919; 0.952 | 0 | 172; 177; 3,559 |
| Match night on machines of half the size, most of them full; five viewings also began too far behind the camera | 314f1a9 | 15.0 | 0.692 | 11,905 | 1,516 |

As machines failed, each controller's machine, an origin's and a link's lost power. Each controller was then partitioned three times: both ways, and
each way alone, some together with an origin or a link. Last, the leader's machine, an origin's and a link's were destroyed and replaced with empty disks.
The longest gap between plans over eight failovers was 0.79 s. The judge does not know of these faults, so it counts every moment as steady. It
reports one broken rule: two links' wire counts are too low, since they restart from 0. [promises.md](../docs/promises.md) has the independent checks.

The earlier builds took a stop of the network for a failure, and gave up rungs for it ([journal](network-stops.md)). That is
rarer now, not gone: on one machine, a stop of a whole second on both of a viewer's links still does it. At 31c271c two failovers also took 3.1 s,
because a replica waited on a dead connection.

## Match night, thin

The targets are a wait of 1 s at quality 0.8, with no long stall. Promises 1 to 4 held in every run.

| Viewers | Machines (links, cores on each) | MTU | Build | Wait p99, s | Quality | Stalls over 1 s | Two rungs under | |
|---|---|---|---|---|---|---|---|---|
| **100,000** | **728** (1, 1 or 2) | 16,000 | eba6573 | **0.11** | **0.824** | 0 | 0 | No machine was over 93% busy. |
| **100,000** | **177** (6, 4) | 16,000 | 500bd41 | **0.15** | **0.822** | 0 | 0 | No machine was over 94% busy. |
| 9,000 | 21 (6, 4) | 16,000 | 1bc5a20 | 0.13 | 0.825 | 0 | 0 | One crowd machine's network stopped four times. |
| 9,000, twice | 45 (2, 1) | 16,000 | 314f1a9 | 47; 51 | 0.67; 0.64 | 99,068; 136,309 | 27; 13 | Many machines were full throughout. With BBR; with Cubic. |
| 100,000 | 209 (4, 3) | 1,500 | c0404e4 | 1.80 | 0.817 | 4,790 | 18,661 | Stalls on two crowd machines, whose tunnels overflowed. |
| 100,000 | 130 (8, 3) | 1,500 | 851d0c2 | 2.15 | 0.815 | 7,358 | 45 | At the goals, around full link machines. |
| 100,000 | 102 (12) | 1,500 | 8b9b71f | 3.65 | 0.818 | 6,233 | 2,976 | Around three link machines, whose tunnels overflowed. |
| 30,000 | 43 (8) | 1,500 | 851d0c2 | 2.06 | 0.814 | 1,688 | 0 | Not traced. Two link machines overflowed. |
| 9,000 | 18 (8) | 1,500 | 851d0c2 | 0.24 | 0.832 | 0 | 1 | |

Between the stadiums that failed and the one that held, phones and links came to send fewer packets, the MTU grew, and neighbouring
links were dealt to different machines. No run tells these apart, and **the stadium has not held at an MTU of 1,500**. Every failed run had
machines over their limit: a link that is short of processor time then still offered its whole rate, and [stalls fed themselves](overload.md).
Two runs never began because a machine had no network, and one was stopped as it began, on the machines that were too small.

## How it grows

| Thin | 9,000 | 100,000 | 100,000 on 728 machines |
|---|---|---|---|
| Solve, ms: median / p99 | 4 / 11 | 38 / 108 | 54 / 110 |
| Commit, ms: median / p99 | 4 / 9 | 11 / 35 | 17 / 53 |
| From the links' reports until half the links hold the plan, ms: median / p99 | 64 / 73 | 134 / 216 | 161 / 237 |
| Until the last link does | 67 / 84 | 179 / **340** | 199 / **372** |
| Commit, KB: median / largest | 1 / 68 | 18 / 940 | 17 / 943 |
| Busiest controller: cores, peak MB | under 0.25 | 0.73, 703 | 0.65, 611 |
| All links: cores; the largest, MB | 4.7; 149 | 79; 150 | 80; 119 |
| The controllers send, Mbit/s | 2 | 18 | 19 |
| The origins send, Mbit/s | 20 | 30 | 29 |

The times include the 50 ms by which links report ahead of the solve. The stadium's controllers had 6 cores, and what they send includes their records.
The 100,000 phones dialled over 20 s, and every path was connected before the evening began. The next plot is of the earlier builds, which were also run at 30,000.

![Six measures at 9,000, 30,000 and 100,000 viewers](scale-growth.svg)

![The slot through the evening at 100,000 viewers](scale-slot.svg)

On 177 machines 33 plans of 360 reached their last link later than 250 ms, and 99.7% of all parts were in time. The late ones went to the busiest
machine, or followed a slow solve or a failover. On 728 it was 41 plans, and 99.4%. It was 414 ms when the leader sent every grant each
slot ([journal](controller-scale.md)). On one machine, with synthetic links, the worst slot took 167 ms.

## Full rate, and the next bottleneck

At full rate the stadium is about 200 Gbit/s. The controllers' work would not change. Going by Kestrel Hall, the links would need some 130
cores in all and 200 MB each, and a crowd to play it as many again. Each origin would send up to 400 Mbit/s. None of that was run.

The next bottleneck is packets, not bytes. A thin link costs 0.12 cores and a full one 0.2, for twenty times the video. In the slot it is the
leader's 666 writes, which take 25 to 55 ms to reach half the links however short they are, and then the slowest machine of the hundreds.
