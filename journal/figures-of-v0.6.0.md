# The figures of v0.6.0

Each table had a fresh virtual machine of 32 AMD EPYC cores. Runs are in their order, and none was repeated. The figures are the independent referee's. "Behind" is the drill's own count of the seconds in which the machine did not keep up.
After `61ed14e7` the product changed twice: phones redial a silent standby (`90c6768d`), and the page keeps a replay's instant, which no drill uses.

## Match night on wires

| Build, seed | Wait: half / 99% / 99.9%, s | 99% of the covered | Of the struck | Quality | Stalls over 1 s (steady) | Segments two under fair | Delay: half / 99%, s | Gbit/s | Cores for each | Behind, s | Withheld, core-s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| a861d372 61 | 0.0336 / 0.1157 / 0.218 | 0.1157 | 0.1452 | 0.9266 | 0 (0) | 0 | 2.486 / 3.583 | 15.90 | 0.516 | 0 | 16 |
| 61ed14e7 61 | 0.0436 / 0.1033 / 0.192 | 0.1033 | 0.1264 | 0.9292 | 0 (0) | 0 | 2.492 / 3.025 | 15.97 | 0.390 | 0 | 7 |
| a861d372 62 | 0.0334 / 0.1328 / 0.226 | 0.1328 | 0.1695 | 0.9321 | 0 (0) | 0 | 2.486 / 3.583 | 15.99 | 0.494 | 0 | 2 |
| 61ed14e7 62 | 0.0436 / 0.0922 / 0.184 | 0.0922 | 0.1182 | 0.9323 | 0 (0) | 0 | 2.492 / 2.954 | 16.00 | 0.365 | 0 | 2 |
| a861d372 63 | 6.41 / 53.73 / 86.4 | 53.73 | 90.9 | 0.5274 | 91920 (73455) | 56137 | 3.643 / 8.351 | 7.82 | 0.874 | 147 | 1750 |
| 61ed14e7 63 | 0.604 / 6.672 / 11.5 | 6.672 | 8.38 | 0.6407 | 10140 (4432) | 5321 | 2.671 / 5.046 | 11.23 | 0.585 | 169 | 1897 |

Seeds 61 and 62 kept every promise in both builds. The new one waits 11 and 31% less at p99 and costs a quarter less, and **its median is 10 ms worse**. It misses the aim of 0.30 cores, and on seed 61 that of 0.1 s.

**On seed 63 the host withheld over six cores from both.** Both broke promise 5, and v0.5.3 also a check of promise 1. That pair was not planned, but it is the only one of a starved full hall: 6.7 s against 54. Fans still lost the picture, and not only bitrate.

## Match night on Wi-Fi

| Build, seed | Wait: half / 99% / 99.9%, s | 99% of the covered | Of the struck | Quality | Stalls over 1 s (steady) | Segments two under fair | Delay: half / 99%, s | Gbit/s | Cores for each | Behind, s | Withheld, core-s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| a861d372 61 | 0.0691 / 1.436 / 2.475 | 1.423 | 1.573 | 0.8099 | 457 (229) | 26935 | 2.489 / 3.653 | 16.26 | 0.609 | 59 | 149 |
| 90c6768d 61 | 0.0761 / 0.3905 / 0.918 | 0.3866 | 0.5559 | 0.9035 | 3 (2) | 0 | 2.493 / 4.004 | 17.76 | 0.458 | 6 | 16 |
| a861d372 62 | 0.0542 / 0.2793 / 1.237 | 0.2752 | 0.6171 | 0.9133 | 16 (0) | 5 | 2.490 / 3.591 | 17.92 | 0.529 | 8 | 2 |
| 90c6768d 62 | 0.0752 / 0.3835 / 0.760 | 0.3835 | 0.5686 | 0.9096 | 1 (0) | 0 | 2.493 / 3.954 | 17.91 | 0.452 | 7 | 10 |
| a861d372 63 | 0.0538 / 0.4504 / 1.153 | 0.4433 | 1.047 | 0.9096 | 31 (8) | 13 | 2.490 / 3.596 | 17.89 | 0.559 | 10 | 4 |
| 90c6768d 63 | 0.0737 / 0.2499 / 0.583 | 0.2498 | 0.3777 | 0.9061 | 0 (0) | 0 | 2.493 / 3.985 | 17.89 | 0.455 | 8 | 4 |

**Our judge broke promise 5 in all six runs.** The referee did so in all of v0.5.3's, and in one of the new build's. The new build has fewer long stalls and costs 15 to 19% less. Its wait is better on one even pair and worse on the other. **Its median and its delay's 99% are worse.** [Rules that cured both](on-schedule.md#taps-on-radios) were taken back.

The new build's first segment under fair came at 122.2 s on all three seeds, 2 s into the second goal, for 24, 9 and 8 segments. So it probably has one cause, which was not traced.

## nginx

It had a machine of its own, and did not take turns with the builds above.

| Evening, seed | Wait: half / 99% / 99.9%, s | 99% of the covered | Of the struck | Quality | Stalls over 1 s (steady) | Segments two under fair | Delay: half / 99%, s | Gbit/s | Cores for each | Behind, s | Withheld, core-s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| nginx edge-night 61 | 0.656 / 4.617 / 6.21 | 4.617 | 8.98 | 0.7543 | 3547 (1034) | 7284 | 5.595 / 8.336 | 13.86 | 0.561 | 165 | 738 |
| nginx wifi-hall 61 | 0.308 / 6.708 / 25.7 | 6.482 | 6.40 | 0.8656 | 4552 (2814) | 3903 | 5.313 / 7.979 | 16.65 | 0.277 | 78 | 413 |
| nginx edge-night 62 | 0.175 / 1.652 / 6.05 | 1.652 | 7.49 | 0.8164 | 537 (159) | 286 | 5.171 / 6.251 | 14.62 | 0.369 | 42 | 5 |
| nginx wifi-hall 62 | 0.230 / 5.921 / 22.0 | 5.905 | 6.06 | 0.8716 | 3666 (2370) | 2841 | 5.223 / 7.261 | 16.76 | 0.236 | 11 | 3 |
| nginx edge-night 63 | 0.176 / 1.630 / 5.39 | 1.630 | 6.61 | 0.8299 | 482 (186) | 253 | 5.157 / 6.261 | 14.67 | 0.362 | 46 | 10 |
| nginx wifi-hall 63 | 0.233 / 5.593 / 23.5 | 5.534 | 5.62 | 0.8703 | 3553 (2182) | 2723 | 5.226 / 7.480 | 16.82 | 0.235 | 7 | 1 |

## A process for each link, beside v0.1.0

v0.1.0's drill adds no round trip. It broke promise 5 on seeds 61 and 63, and the newer build kept every promise. Only seed 62 had an even host.

| Build, seed | Wait: half / 99% / 99.9%, s | 99% of the covered | Of the struck | Quality | Stalls over 1 s (steady) | Segments two under fair | Delay: half / 99%, s | Gbit/s | Cores for each | Behind, s | Withheld, core-s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| e337fcc 61 | 0.1223 / 2.128 / 3.342 | 2.128 | 3.174 | 0.8097 | 370 (11) | 25 | 5.315 / 8.091 | 13.87 | 0.872 | 19 | 43 |
| 2bdf6a76 61 | 0.0439 / 0.0809 / 0.1165 | 0.0809 | 0.0910 | 0.9369 | 0 (0) | 0 | 2.492 / 2.774 | 16.03 | 0.624 | 0 | 3 |
| e337fcc 62 | 0.0762 / 0.3229 / 0.4191 | 0.3229 | 0.3197 | 0.8863 | 0 (0) | 0 | 5.124 / 6.103 | 15.17 | 0.791 | 10 | 7 |
| 2bdf6a76 62 | 0.0461 / 0.1035 / 0.1830 | 0.1035 | 0.1020 | 0.9396 | 0 (0) | 0 | 2.492 / 2.998 | 16.06 | 0.642 | 0 | 5 |
| e337fcc 63 | 0.0953 / 0.5694 / 0.8128 | 0.5694 | 0.8128 | 0.8111 | 0 (0) | 28 | 5.145 / 6.231 | 13.88 | 0.847 | 5 | 109 |
| 2bdf6a76 63 | 0.0455 / 0.0848 / 0.1152 | 0.0848 | 0.1006 | 0.9430 | 0 (0) | 0 | 2.492 / 3.009 | 15.88 | 0.641 | 0 | 11 |

**A repeat with `90c6768d` settled nothing**, since the host withheld 509 to 1,536 core-seconds from all three of its runs. They waited 15.7, 5.9 and 9.6 s, at quality 0.52 to 0.73, and broke promise 5. So a regression since `2bdf6a76` is not ruled out.
v0.1.0 waited 68 s on seed 61, with 930 withheld, and 0.176 s on seed 63, with none. That is its best run here. Its seed 62 was left out for time.

## Harder evenings

`7dadd9f2` on seed 61. **None of the six meets all its bars.**

| Evening (seats) | Wait: half / 99% / 99.9%, s | 99% of the covered | Of the struck | Quality | Stalls over 1 s (steady) | Segments two under fair | Delay: half / 99%, s | Gbit/s | Cores for each | Behind, s | Withheld, core-s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| near-live (9,000) | 0.0527 / 1.043 / 1.494 | 1.043 | 1.505 | 0.9154 | 257 (0) | 0 | 0.993 / 1.761 | 15.81 | 0.434 | 4 | 10 |
| near-wifi (1,800) | 0.0675 / 0.1508 / 1.180 | 0.1283 | 0.779 | 0.9056 | 0 (0) | 0 | 0.993 / 1.877 | 3.78 | 0.439 | 0 | 2 |
| two-rooms (5,000) | 0.0939 / 2.486 / 20.9 | 0.4664 | 1.907 | 0.9218 | 16 (5) | 0 | 1.492 / 3.034 | 8.41 | 0.435 | 0 | 1 |
| edge-faults (1,800) | 0.0694 / 1.072 / 2.591 | 1.072 | 1.495 | 0.9007 | 39 (0) | 0 | 2.487 / 3.503 | 3.04 | 1.417 | 0 | 6 |
| stunned (1,800) | 0.0600 / 0.2215 / 0.391 | 0.2215 | 0.2799 | 0.8828 | 0 (0) | 0 | 2.488 / 3.618 | 2.99 | 1.350 | 0 | 2 |
| wifi-night (900)  | 0.0648 / 0.1066 / 0.187 | 0.1066 | 0.1525 | 0.9150 | 0 (0) | 0 | 2.493 / 3.821 | 2.03 | 0.458 | 0 | 0 |

`two-rooms` broke promise 5 by both judges. `near-live` broke it 81 times by ours and not by the referee, and that difference was not traced. The other four kept every promise.

## Short of processor time

The independent script on `90c6768d`, with seeds 71 to 73, and three or four runs side by side on four cores each. [The manual](../docs/performance.md#short-of-processor-time) has the waits. Every drill said that its cores were full, for 27 to 53 s.

**Ten of 18 held, where [13 did earlier](check-of-v0.6.0-short.md).** Origins at 30% are much better, at 0.9 to 2.9 s against 3 to 20, but all three missed a bar or a rule. **Edges at 50% are worse:** 5.6, 2.3 and 0.48 s against 0.21 to 0.35, with promise 5 broken. Narrow ports wait twice as long.
That was not traced, and the earlier runs had another machine. The hall's edges have since become cheaper, so half of their time is less, and that is a guess. On a slower machine, in turn, the build before the handshakes' change waited 24 and 27 s in that case, and the one after it 11 and 6.

`make hostile` with 3,150 seats passed, in one run: honest fans kept 96.2% of their bitrate, and waited 0.080 s against 0.077.

## The figures that these replace

The manual had these tables until v0.6.0. Those of match night are of v0.5.0, and the rest of the builds between.

### Match night

Three minutes of 9,000 seats at about 16 Gbit/s, with v0.5.0, on a virtual machine of 32 AMD EPYC cores (Zen 3). Each row was played on the same three seeds, and a cell has all three runs or their range.
The first three rows took turns on one machine, and the last three on another.

| | Wait p99, s | Quality | Stalls over 1 s | Behind the camera: median; p99, s | Servers' cores | Their memory, GB |
|---|---|---|---|---|---|---|
| **Three edges, one killed at a goal** | 0.11, 0.13, 0.11 | 0.93 to 0.94 | 0 | 2.5; 3.6 | 7.9 to 8.2 | 1.4 |
| nginx in their place | 1.5†, 1.7†, 2.1† | 0.83 | 481, 481, 590 | 5.1 to 5.2; 6.2 to 6.3 | 5.3 to 5.8 | 1.1 to 1.2 |
| v0.4.0: 60 processes, one killed | 0.16†, 0.09, 0.12† | 0.94 | 0 | 2.5; 3.6 | 11.2 to 11.8 | 6.9 to 7.2 |
| **Three edges on Wi-Fi, one killed** | 0.31†, 0.27†, 0.26† | 0.91 to 0.92 | 0, 0, 1 | 2.5; 3.6 | 9.4 to 9.7 | 1.2 |
| nginx in their place | 6.7†, 6.4†, 7.1† | 0.87 to 0.88 | 4,127, 3,926, 4,670 | 5.2; 7.7 to 8.2 | 3.9 to 4.2 | 0.8 to 0.9 |
| v0.1.0: 60 processes, one killed | 1.8†, 0.14†, 0.19† | 0.83 to 0.91 | 182, 0, 0 | 5.1 to 5.3; 6.1 to 7.8 | 11.6 to 12.0 | 9.7 to 10.5 |

† The machine fell behind, which may overstate the wait. For Kestrel on Wi-Fi that was 3 s of each run, and for nginx 8 to 74 s.

The one long stall on Wi-Fi broke promise 5, as did two runs of v0.1.0. The other runs of Kestrel kept every promise.
Neither old version can play shared edges or Wi-Fi, so they lose one link of 60 where the others lose a third of the hall. v0.1.0's drill also adds no round trip.
The delay leaves out the encoder. [The journal](main-job.md#the-runs-for-v050) has every run.

Those scenarios were drawn, and the runs judged, by programs that share no code with Kestrel. These commands play the same kinds of evening, though the Wi-Fi then lacks other traffic, which took a tenth of the air above:

```sh
kestrel-lab scenario edge-night --seed 51 -o hall.json.gz  # or: wifi-night --seats 9000 --links 240 --edges 3
kestrel-lab drill hall.json.gz --out runs/kestrel
kestrel-lab drill hall.json.gz --out runs/nginx --baseline
```

### What an edge costs

In [three runs of the first row with this release](where-the-time-goes.md#the-third-table), edges take 0.39 to 0.40 cores for each Gbit/s, the emulation's share included, and 9 to 10 cores in all at the peak. In the table's runs nginx took 0.35 to 0.39.
The largest edge holds about 500 MB and 11,500 files while another is down. Fans who meet a fault wait 0.12 to 0.16 s at p99.
On Wi-Fi edges take 0.44 to 0.47. A hall of 18,000 seats and its crowd do not fit on 32 cores: one run waited 2.5 s, at quality 0.68.

`make throughput` finds the most that one edge serves with its links full and a p99 wait under 0.25 s. It then plays the same hall with nginx and whole segments. One run each:

| Cores | Viewers | Gbit/s | Busy cores | Wait p99, s | nginx: Gbit/s | Busy cores | Wait p99, s |
|---|---|---|---|---|---|---|---|
| 1 (Zen 5) | 1,125 | 2.2 | 0.71 | 0.14 | 2.1 | 0.55 | 0.50 |
| 2 (Zen 5) | 2,812 | 5.4 | 1.6 | 0.16 | 4.6 | 1.9 | 2.8, with the machine behind |
| 4 (Zen 3, busy host) | 2,880 | 5.6 | 2.0 | 0.04 | 5.0 | 1.4 | 0.49 |
| 8 (Zen 3, busy host) | 4,608 | 8.9 | 4.3 | 0.17, with the machine behind | 8.1 | 3.7 | 0.61, likewise |
| 1, with short trains | 360 | 0.7 | 0.42 | 0.14 | 0.6 | 0.19 | 0.31, with the machine behind |

"Short trains" is without `kestrel-link.sysctl`, when TCP sends two packets at a time. The busy host withheld about five cores, and the next larger halls failed with the whole machine behind. So those two rows are lower bounds.

One core (Zen 5) also does 2,200 handshakes or 1,000 page loads a second, or serves 490 stock HLS players, or 280 with low latency.

#### Sizing servers

Size each edge for its share while another is down: the venue's Gbit/s, divided by one less than the edges, or by those outside the largest [room](../docs/rooms.md). Give it **a core for each Gbit/s** of that. For 16 Gbit/s on three edges, that is 8 cores each. Spare cores cost nothing, since an edge wakes only the threads that it needs.
Allow 1 GB beside `cache_mb`, and a file for each path, twice over.

| One edge of 450 to 1,350 seats, in one or two drills | Busy cores for each Gbit/s |
|---|---|
| On wires | 0.35 to 0.40 |
| On Wi-Fi | 0.42 to 0.47 |
| 1 s behind the camera | 0.45 |
| In the busiest seconds of a goal | Up to a seventh more |
| With 0.5% loss | 1.0 to 1.1, so give it two to three cores |

Those include the emulation's share, and the full hall costs about a quarter more. No real network card has been measured. [The journal](few-threads.md#what-stands-in-the-way) has where the time goes.

Install `kestrel-link.sysctl`, as the package does, or an edge needs up to three times the cores. Leave transparent huge pages at `madvise` or `always`: with `never` it needs a twelfth more.

### Short of processor time

`make squeeze` plays a goal for 900 fans on three edges, in six cases, and fails unless each meets its bar. From 4 s before the goal, for 24 s, the edges or the origins get only a share of the processor time that they have been taking. The last two cases narrow the origins' ports to 100 Mbit/s, and reset every phone's connections.
It needs root and four idle cores. `ONLY=edges` picks cases, and `CURVE=100,70,50,30` plots those shares instead.

| Case, on [three new seeds](check-of-v0.6.0-short.md) | Wait of the slowest 1%, s | Its bar | Quality | The worst wait in the journal's other runs |
|---|---|---|---|---|
| Edges at 70% | 0.11, 0.19, 0.22 | 0.3 | 0.80 to 0.84 | 1.7 |
| Edges at 50% | 0.21, 0.26, 0.35 | 1 | 0.71 to 0.73 | 1.4 |
| Origins at 50% | 0.20, and two misses: 0.3001, 0.35 | 0.3 | 0.69 to 0.72 | 1.5 |
| Origins at 30% | **Missed: 3.0, 17, 20** | 1 | 0.50 to 0.64 | 22 |
| Origins' ports of 100 Mbit/s | 0.10, 0.10, 0.15 | 0.3 | 0.85 to 0.87 | 0.46 |
| Every connection reset | 0.34, 0.35, 0.39 | 1 | 0.83 to 0.85 | 0.86 |

Of those 18 runs, only the origins' at 30% had stalls of over a second. Two shortages at once cost more: see [the known issues](../docs/known-issues.md#others).

![The wait and the quality against the edges' share of processor time](../docs/squeeze.svg)

Each point is one drill, on four cores of an AMD EPYC. From 45% down, some fans stalled for over a second. Under about 40% the lowest rung for all no longer fits, and most fans wait.

When origins are short, encoders [hold rungs back](../docs/video-in.md#when-an-uplink-or-an-origin-is-short). Meanwhile the drill leaves the edges and controllers one core, which lowers the quality too.

### On Wi-Fi

Halls of up to 900 seats on 24 radios, one run each.

| | Simulated: wait p99, s | Quality | Drilled: wait p99, s | Quality | Stalls over 1 s |
|---|---|---|---|---|---|
| Match night, with an edge killed | 0.08 | 0.93 | 0.09 | 0.93 | 0 |
| With no rates from the access points | 0.09 | 0.92 | 0.12 | 0.92 | 0 |
| Beside other traffic, with loss and a poor locator | 0.33 | 0.86 | 0.41 | 0.86 | 4 |

The last drill broke promise 5, and is of an earlier build. Repeated on 8 cores, which did not keep up, it waited 2.2 s and broke it again.

### On many machines

These are [drills on virtual machines](../docs/drill.md#on-many-machines), with packets of 1,500 bytes and a process for each link. Each ran once. [The journal](real-machines.md) has every run, the failed ones too.

| Evening | Seats | Machines | Round trip, loss each way | Wait p99, s | Quality |
|---|---|---|---|---|---|
| Match night at 16 Gbit/s, with two power cuts | 9,000 | 174 | 32 ms, 0.5% | 0.22 | 0.935 |
| Cubic in place of BBR, and uneven segments | 1,800 | 32 | 30 ms, 0.5% | 0.25 | 0.859 |
| Very lossy paths | 900 | 21 | 58 ms, 2% | 0.43 | 0.911 |
| A stadium, with rates and sizes divided by 20 | 100,000 | 174 | None added | 0.12 | 0.792 |

No stall lasted over 1 s, and the first three kept every promise. The stadium broke promise 5 in one segment of 8.5 million, and its machines fell behind for 15 s.
From reports to the last link's grants took 258 ms at p99, and its busiest controller used one core and 669 MB. At full rate, about 200 Gbit/s, it has not been run.

Shared edges have run only on machines whose network carried a twentieth of a hall or less, with packets of 16,384 bytes. [The journal](real-servers.md) has every run.

| Evening | Seats | Wait p99, s | Of those whom the fault struck | Quality | Promises |
|---|---|---|---|---|---|
| Three servers, of which one loses its power at a goal, twice | 450 | 0.20, 0.29 | 0.21, 0.35 | 0.90, 0.89 | Kept |
| 32 edges in two rooms, of which one is cut off | 2,000 | 0.31 | 1.5 | 0.92 | 5 broken |

With 9,000 and 50,000 seats at reduced rates, the machines fell behind, and fans waited 3.5 to 64 s.

On four machines that lost power and their unsynced writes, two servers of three were seen sending video at the lowest rung within 13 s of the power's return, in three rounds of three. That includes their boot, and is an upper bound, from samples up to 5 s apart. [The journal](power-cut.md#the-answer) has the method.

### The controllers in a stadium

Measured with real controllers and synthetic edges on loopback. The time runs from the first edge's reports to the last edge's plan.

**On radios** its cost goes by the radios. But for the last row, the controllers and all edges shared four cores of a busy machine, and the slowest slots are those that waited for them. The aim is 50 ms at p99.

| Viewers, radios | Controllers | With the night's report | Median | p99 | Longest gap, with the leader killed in a rush | Runs |
|---|---|---|---|---|---|---|
| 100,000, 2,500 | 3 | Yes | 21 ms | **110 ms** | 0.5 s | 1 |
| 400,000, 6,000 | 1 | No | 32 ms | **84 and 96 ms** | | 2 |
| 400,000, 6,000 | 3 | No | 45 ms | **270 ms** | 0.8 s | 1 |
| 400,000, 6,000 | 1 | Yes | 32 ms | **348 ms** | | 1 |
| 400,000, 6,000 | 3, with eight idle cores each | Yes | 26 ms | **125 ms** | 0.5 s | 1 |

A real edge with 12,500 viewers adds 24 ms. At 400,000 the report takes a controller to 2.6 GB.

```sh
go test ./internal/controller -run '^$' -bench 'Slot/^400000-on-radios' -benchtime 1x -controllers 1 -tallies=false
```

**On wires** the leader grants each viewer. These are 100,000 on 2,500 links that are numbered at random. Each controller had eight virtual cores of an idle Zen 3.

| Viewers | Median | p99 | Its aim | Longest gap between plans, with the leader killed in a rush | Runs |
|---|---|---|---|---|---|
| 100,000 | 134 to 143 ms | **204 to 232 ms** | 100 ms | 0.6 to 0.7 s | 3 |
| 250,000 on 4,000 links | 232 ms | 472 and 1,044 ms | 250 ms | 1.0 and 1.1 s | 2 |

```sh
taskset -c 24-31 go test ./internal/controller -run '^$' -bench 'Slot/^100000-viewers' -benchtime 1x -pin '0-7 8-15 16-23'
```

A million do not hold: plans came up to 8 s apart. [The journal](controller-slot.md) has those runs.

**Simulated**, 40,000 fans on 1,200 radios tapped a goal as a rack went silent, at 73 Gbit/s on average. The slowest 1% waited 0.56 s, or 2.7 s of those whom a fault struck, at quality 0.85. Promise 5 was broken. That was one run, which takes an hour on one core.
Drilled at a twentieth of its rates, the same night does not fit on 32 cores.

**Only worked out:** what origins send grows with the edges, and not with the links. Up to 16 edges take each segment from them at most twice, which is 330 Mbit/s for six cameras.
25,000 phones that arrive in 10 s cost each of six edges about a fifth of a core in handshakes.

### Delay

`make delay` reads a clock off the picture in headless Chromium. These are medians of 8 taps, with their ranges, for one rung of 1.4 Mbit/s with sound, by RTMP and with no added round trip. It had four cores of a busy machine.

| The feed's `live_delay_s` | 0.3, passed through | 0.4, transcoded | 2.5, passed through |
|---|---|---|---|
| Camera to the page, a second after a tap, s | 0.33 (0.30 to 0.40) | 0.52 (0.48 to 0.53) | 2.63 (2.56 to 2.73) |
| Tap to the first picture, ms | 106 (55 to 182) | 98 (72 to 151) | 140 (107 to 179) |
| Camera to hls.js on the gateway, s | 0.71 (0.51 to 0.80) | 0.79 (0.71 to 1.01) | 2.89 (2.76 to 3.81) |
| Ten screens, furthest apart, ms | 117 (83 to 133) | Not measured | Nine within 83 |

Ten browsers overload those cores. At 2.5 s the tenth began 2 s behind, and took over 10 s to catch up.
A real camera's sensor, a phone's display and its loudspeaker add their own. As a link and the leader were killed, the longest gap between pictures was 34 ms at 2.5 s, and 82 ms at 0.6 s:

```sh
go test ./lab/demo -run '^$' -bench Freeze -benchtime 5x -timeout 0 -live-delay 0.6 -footage "$PWD/match.mp4"
```

A change of angle takes 50 to 80 ms, and is within 0.04 s of the same instant (`make page`). A replay of six cameras is on a fan's screen 0.3 to 0.4 s after the press (`make desk`, on six cores).

### Hostile phones

`make hostile` plays a full house twice, once with 5% of its phones hostile in 13 ways, and compares the same honest fans.
With 3,150 seats on 32 cores, their wait rose from 0.046 to 0.141 s, and they kept just under 95% of their bitrate, which [misses its aim](../docs/known-issues.md#seen-only-under-load). Give edges about twice the processor time for such an attack. The full hall has not been tried.
