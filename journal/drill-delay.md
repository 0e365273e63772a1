# Delay, jitter and loss in the drill

**The problem.** The drill delayed packets only where the kernel had netem, and ours has none. So every figure from one
machine was of a network with no round trip and no loss, with Cubic forced on the links. On separate machines, with a 60 ms
round trip and 2% loss, the wait was 20 s, and no drill on one machine could show it.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which direction | The whole round trip on what phones send. | Half each way would pass all the video through the delay. netem under a path's shaper also frees packets from their socket, so that TCP fills the queue, and kernels would differ. |
| Without netem | NFQUEUE, copying only the IP header. The rule is made with `google/nftables`. | Tap devices copy every byte twice. `iptables` is one more thing to install. `go-nfqueue` wakes for each packet and makes a system call for each verdict. |
| Jitter | A draw for each packet, in order within a phone. | One queue in order for a whole link gives nearly every packet the whole jitter. With no order, the luckiest acknowledgement speaks for those before it. |
| Loss | A classic BPF filter with a random number, at each end's way in, and no trains on that link. | netem's loss would be a second mechanism to test. Losing trains at a scaled chance makes losses rarer and longer than the scenario says. |
| Many machines | Nothing is added. `--network-delays` says that their network does it. | There netem gave half the round trip, and lost whole trains in one direction. It was removed. |

None of the rejected ones was measured.

## What a phone gets

The test asks for a round trip of 200 ms with 400 ms of jitter, 512 times, and for 10% loss on 10,000 packets each way.

| | Least, ms | 10% | 50% | 90% | Lost to the link | Lost to the phones |
|---|---|---|---|---|---|---|
| Asked for | 200 | 240 | 400 | 560 | 10% | 10% |
| NFQUEUE | 202.6 | 244.8 | 399.7 | 555.7 | 9.87% | 10.04% |
| netem, on Debian's 6.1 under qemu | 202.4 | 243.1 | 403.7 | 564.6 | 10.69% | 10.31% |

No whole drill has run on a kernel with netem.

## What it costs

**BBR cut the trains to two packets.** It ignores `tcp_min_tso_segs`, and only a round trip near zero had kept its trains
long. `tcp_tso_rtt_log` restores them. A full house of 900 seats, with round trips of 4 to 12 ms:

| | Packets delayed in 40 s | Links, cores | Crowd | Runner | Wait p99, s | Quality |
|---|---|---|---|---|---|---|
| No delay | | 1.02 | 1.21 | 0.00 | 0.101 | 0.900 |
| Delay | 2,673,214 | 1.13 | 1.94 | 0.85 | 0.117 | 0.900 |
| **Delay, with long trains** | 969,969 | 0.95 | 1.23 | 0.53 | 0.123 | 0.901 |

**A thread for each link spent half its time on waking**, by `perf`. With six links to a thread, the runner of 1,800 seats
took 0.59 cores in place of 1.04. Of what is left, 40% is TCP's own work, which the links and the crowd did before.

**The threads' priority**, with a thread for each link, and 1,800 seats on six cores that were about 91% busy:

| | Packets over 5 ms late | Wait p99, s |
|---|---|---|
| None | 2.32% | 2.53 |
| A time slice of 0.1 ms | 0.43% | 1.91 |
| `SCHED_FIFO` | 0.31% | 2.32 |
| Nice -20 | 0.17% | 1.52 |

All four were short of CPU, and each ran once. We took `SCHED_FIFO` on a guess that nice -20 misleads the kernel's load balancer: with
it, a crowd process was once held up for 1.9 s on a machine with five idle cores. The guess is not proven.

## Whole evenings

Seed 1, with BBR, on 32 cores. Some other work shared the machine in every run. The rough and the bad night ran side by side.

| Evening | Wait p99, s | Quality | Stalls over 1 s | Cores busy | Packets over 5 ms late |
|---|---|---|---|---|---|
| Rehearsal | 0.139 | 0.897 | 0 | 47% | 0.000% |
| Rehearsal again | 0.107 | 0.897 | 0 | 51% | 0.014% |
| A rough night: 1,800 seats, 30 ms, 10 ms of jitter, 0.5% loss | 2.38 | 0.755 | 50 | 74% | 0.032% |
| A bad night: 900 seats, 60 ms, 20 ms, 2% | 27.7 | 0.556 | 1,859 | 74% | 0.075% |
| Match night's first 70 s with 1,800 seats, no delay | 0.160 | 0.820 | 0 | 44% | |
| The same with delay | 0.211 | 0.816 | 0 | 44% | 0.002% |
| The same again | 0.235 | 0.818 | 0 | 49% | 0.003% |
| Match night, no delay | 0.165 | 0.912 | 0 | 79% | |
| Match night with delay, a thread for each link at nice -20 | **0.958** | 0.899 | 100 | 83% | 0.035% |
| Match night with delay, six links to a thread at `SCHED_FIFO` | **1.498** | 0.839 | 7 | 88% | 0.105% |

The bad night shows the collapse that separate machines did, which was 20 s at a quality of 0.55.

## Cores of their own

At full size the delay cost far more than its 3 cores explained. The kernel wakes the reader of a socket on the core that
delivered to it, unless it finds an idle one, so links and phones were drawn to the delay's threads and waited behind them. The first 20 s of
match night, once each:

| | Wait: median, s | p99 | Quality |
|---|---|---|---|
| No delay | 0.058 | 0.178 | 0.743 |
| Delay; 150 phones to a process, not 250 | 0.145 | 0.528 | 0.661 |
| The crowd at nice -3 | 0.350 | 1.219 | 0.574 |
| Links and crowd do not preempt on waking (`SCHED_BATCH`) | 0.121 | 0.451 | 0.710 |
| That, and the links at nice -4 | 0.092 | 0.378 | 0.752 |
| **`SCHED_BATCH`, and three cores for the delay alone** | 0.091 | 0.339 | 0.743 |

With the last row the whole of match night waits [about 0.3 s](simulated-evening.md), not 1.5, on cores that are 85% busy.

**Too few of them.** Once links no longer collapsed under loss, the delay's threads did: with two cores for six lossy links 47% of packets were over 5 ms late,
and with one core for 21 clean links 95%. Both looked like faults of the product, with waits of 1.8 and 36 s. With two thirds of a core for each lossy link,
6% were late and both lossy evenings missed their bars. Now each gets a whole core, and clean links one for every 5 Gbit/s.

## Independent review

Someone who wrote none of the code read every change from `7725995` (old) to `fe72880` (new), and ran the two side by side:
one link with BBR, and 10 to 50 phones that each ask for a burst again and again. No whole drill was run for this, and nothing with netem.

**Verdict.** Without loss, no burst that was tried reached a phone sooner than before. With loss, whole segments take as long as before, but
**small bursts come sooner, so there the new emulation is kinder.** BBR spaces out what it sends. A lossy link used to send
single packets at that pace. Now a train of 11 leaves at once and the pause follows it, and the phone's clock holds it only
to the path's ceiling. Links restart BBR every 6 s, which keeps its pace high and makes the gift smaller.

Mean time from asking to the last byte, in ms. Paths are of 20 Mbit/s unless a row says otherwise. Each cell is one run, of 200 to 2,800
bursts, or of 150 for 500 kB. Runs that were repeated differed by up to 5%.

| Round trip, jitter, loss | Burst | BBR restarts | Old | New | New, with trains of 2 packets |
|---|---|---|---|---|---|
| 8 ms | 1 byte, at 10 Mbit/s | Never | 10.0 | 10.5 | |
| 8 ms | 15 kB | Never | 10 | 17 | 20 |
| 8 ms | 40 kB, at 3 Mbit/s | Never | 98 | 119 | |
| 30 ms, 10 ms | 30 kB | Never | 42 | 50 | 56 |
| 30 ms, 10 ms, 0.5% | 15 kB | Never | 65 | **53** | 67 |
| 30 ms, 10 ms, 0.5% | 15 kB | Every 6 s | 52 | 50 | |
| 30 ms, 10 ms, 0.5% | 500 kB | Every 2 s | 254 | 258 | 260 |
| 60 ms, 20 ms, 2% | 15 kB | Never | 164 | **111** | 168 |
| 60 ms, 20 ms, 2% | 15 kB | Every 6 s | 139 | **106** | |
| 60 ms, 20 ms, 2% | 15 kB | Every 2 s | 114 | 107 | |
| 60 ms, 20 ms, 2% | 40 kB | Every 6 s | 159 | 154 | |

Trains of two packets on lossy links remove the gift. A run with them took 0.88 s of processor time, against 0.59 s new and 1.67 s old, once each.

**Also kinder**
- Links without loss skip the pace too, as they always did. A burst comes 2 to 6 ms sooner than with the short trains of a real network.
- A train is acknowledged as it leaves, so a link overrates a slow path. After 40 kB at 3 Mbit/s, TCP reports 8.6 times the ceiling. It was
  4.4 times, and is 0.9 with single packets. A lossy link had single packets, and now reports 4.3 times.
  This may help a link or harm it, but a drill cannot show that its measure of a slow path is right.
- By the code, and not measured: a train that has left still arrives when its link is cut, and that is now up to 32 KiB, not 16. With netem, a
  train's acknowledgement draws its jitter once, and not once for each pair of packets.

**Harsher**
- Phones read on a tick, which adds up to 4 ms, and the ceiling now holds within a train, which adds 3 to 21 ms to the bursts tried.
- A packet's lateness counts from when it was due, and includes its wait to be read.

**The same**
- No round trip was shorter than asked for. TCP sent 0.5 to 0.7% again for 0.5% loss, and 1.9 to 2.4% for 2%. Before, it was 0.4 to 0.6% and 1.7 to 2.1%.
- Faults and the shaper's rates are unchanged. The simulation only hands frames over later than it did.
- The baseline keeps its trains of 16 KiB, and is read on the same tick. With those trains 500 kB took 429 ms, with Kestrel's 428, and before 422.
