# What a full house costs, and where it goes

**The problem.** The first drill at a third of the size kept 11 cores busy, so a full house would not have fitted
the 32 that we have. On a machine that is nearly full, processes queue for cores, and that shows in the wait.

`perf` put a sixth of all busy time in waking threads, which is dear in a virtual machine. Much of it was Go's
monitor thread: every ordinary system call wakes it, in case the call blocks. Ours never do.

| 3,150 seats, 21 links, one run each | Links | Crowd | p99 |
|---|---|---|---|
| One thread a link, four a crowd process | 4.30 | 6.30 | 0.183 |
| Socket calls that the runtime is not told of (`internal/rawsock`, `e337fcc`) | 3.70 | 6.49 | 0.118 |
| One thread a crowd process, room for a segment only once it flows, fewer polls and timers (`16170fd`) | 3.56 | 5.35 | 0.117 |
| 16 ms in flight on a path, not 25 | 3.10 | 4.65 | 0.107 |

Other changes fell between the rows, and the machine was shared: take them as a trend. The first gain in p99 is
[the rescue's](rescue.md).

**Wrong guesses.** Going from two threads to one in a link saved almost nothing. We expected smaller windows to cost
CPU, as they mean more writes, and saw no such cost.

**Where a link's time goes now.** The profile is flat: 21% in `sendto`, 13% in the scheduler, 9% in AES, 8% copying,
10% fetching and checking segments, 6% polling. About a fifth is the emulation's and is charged to the link all the
same: the shaper, the phones' TCP, and waking the crowd.

## A second round

A full house for 40 s with one goal. Runs of one build differ by 7% on this machine, so small gains were measured with four
quarter-size halls side by side.

| Change | What it saved | Kept |
|---|---|---|
| [Hash once](seams.md) | 2.1 cores of the crowd | Yes |
| Ticks ride on answers, and an idle path hears one every 2.6 s (`d23a5ad`) | Sending ticks alone fell from 1.07 cores to 0.5, though answers took some of it over | Yes |
| Ask a socket for unread bytes only when its silence matters; check a signature once in a process | 1.1 cores of the crowd | Yes |
| One thread for 250 phones, not four for 400 | 2 cores of the crowd | Yes |
| Collect garbage when the heap reaches 70 MB, not every 1.3 s | 2% of the links, for 20 MB | Yes |
| Windows of 48 ms where no fan waits (`b7aa077`) | 5% of the links, [for 15 ms of wait](link-fill.md) | No |
| Read phones' messages in batches, between naps (`1997c49`) | 3 to 8% of the links, for 25 ms | No |
| Lean each split to the strongest path (`662efc5`) | 2%: full links leave little freedom | No |
| Huge pages | Nothing | No |
| Pin links to 14 cores | Nothing, and the wait rose to 0.94 s | No |
| Real-time priority for the whole drill | It cost 20% more, for the same wait | No |

The crowd fell from 15.8 cores to about 12. **The links did not: they take 8.2 to 9.7 on whole evenings, and the aim of 8 is missed.** We expected
a third as many writes to save a quarter. But their time goes by the byte and by the packet, in cache misses spread thinly over
everything. Of 9.7 cores, 2.2 are the shaper and the phones' TCP, 0.5 waking the crowd, 2.4 copying and encrypting, and 1.0
fetching and relaying segments. The three rejected changes together would come to about 8.3, at the cost of the main number.

**The controller's solve** took 9 ms at the median and 33 at the 99th percentile on a full house, only because it queued
for a core behind the crowd. A real one has a machine to itself, so the drill now gives it priority: 14 ms.
