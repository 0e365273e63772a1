# What a full house costs, and where it goes

**The problem.** The first drill at a third of the size kept 11 cores busy, so a full house would not have fitted
the 32 that we have. On a machine that is nearly full, processes queue for cores, and that shows in the wait.

`perf` put a sixth of all busy time in waking threads, which is dear in a virtual machine. Much of it was Go's
monitor thread: every ordinary system call wakes it, in case the call blocks. Ours never do.

| 3,150 seats, 21 links, one run each | Links | Crowd | p99 |
|---|---|---|---|
| One thread a link, four a crowd process | 4.30 | 6.30 | 0.183 |
| Socket calls that the runtime is not told of (`internal/quick`, `e337fcc`) | 3.70 | 6.49 | 0.118 |
| One thread a crowd process, room for a segment only once it flows, fewer polls and timers (`16170fd`) | 3.56 | 5.35 | 0.117 |
| 16 ms in flight on a path, not 25 | 3.10 | 4.65 | 0.107 |

Other changes fell between the rows, and the machine was shared: take them as a trend. The first gain in p99 is
[the rescue's](rescue.md).

**Wrong guesses.** Going from two threads to one in a link saved almost nothing. We expected smaller windows to cost
CPU, as they mean more writes, and saw no such cost.

**Where a link's time goes now.** The profile is flat: 21% in `sendto`, 13% in the scheduler, 9% in AES, 8% copying,
10% fetching and checking segments, 6% polling. About a fifth is the emulation's and is charged to the link all the
same: the shaper, the phones' TCP, and waking the crowd.

**The aim of 8 cores for 60 links is missed**: they take 9. What is left to try is small each time (ticks on idle
paths 3%, one copy fewer 2%), or would cost the main number: reading phones' messages in batches adds about 4 ms to a tap.

**The controller's solve** took 9 ms at the median and 33 at the 99th percentile on a full house, only because it queued
for a core behind the crowd. A real one has a machine to itself, so the drill now gives it priority: 14 ms.
