# How much of a link a plan may book

**This design has been [replaced](parts.md).** It fetched whole segments. `7725995` holds it.

**The problem.** What the plan books becomes bitrate. What it leaves is all that a link has for taps, rescues and heavy
segments. `book_percent` sets the part of a link's payload that is booked.

Match night at `3286491`, with `--set book_percent=N`. Each row is one run of 9,000 seats on one machine, whose 32 cores
were 92 to 94% busy. No row has a stall over 1 s.

| Booked | p99 | p99.9 | quality | at their fair rung | worst 1% of fans | switches a minute | two rungs under fair |
|---|---|---|---|---|---|---|---|
| 95% | 0.252 | 0.367 | 0.893 | 97.2% | 0.88 | 1.28 | 0 |
| **98%** | 0.354 | 0.684 | 0.915 | 99.1% | 0.93 | 1.34 | 0 |
| 100% | 0.356 | 0.690 | 0.918 | 98.9% | 0.96 | 1.85 | 6 segments |

A second run at 98% collapsed while the host withheld CPU ([link-order.md](link-order.md)).

**Why 98%.** At 95% the hall misses three targets: a quality of 0.90, 98% at their fair rung, and 0.9 for the
worst-served fans. At 100% the two points more buy a third of a point of quality, with 38% more switches, and six
segments broke the promise of service. That is what one would see if phones gave back by the rung what the plan had
overbooked.

**What this does not show** is that 95% shortens the wait by 0.1 s. Fewer bytes also cost less CPU, and on a machine
this full the wait follows the CPU: an earlier run at 98%, with a fifth of the cores idle, waited 0.158 s at 0.917.
