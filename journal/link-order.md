# In what order a link sends

**The problem.** After a goal most of a link's 150 fans tap within seconds. A first segment needs the wire for 5 ms,
and the link has a second or more of other work queued. Whose bytes go next decides the wait. A fluid model gave 21 s
for pacing, 2.6 s for equal shares and 0.11 s for deadline order. We built all three to see whether real sockets agree.

**The options** are in `3286491`, behind `kestrel drill --set trial=NAME`. The next commit removes them.

- **Deadline order.** The earliest deadline among viewers within their entitlement.
- **`equal`.** Fair queueing among open requests, 16 kB at a turn, which is what TCP would tend to.
- **`paced`.** Each viewer at 1.25 times its share of the link, and 100 kbit/s where it has none.

In both rivals the link tells the phone the rate that it will really get, so that rungs and rescues suit it.

## Match night, 9,000 seats

Each row is one run, judged independently, with the whole hall on one machine of 32 cores.

| | p50 | p99 | quality | stalls over 1 s | waste | links' cores | machine busy |
|---|---|---|---|---|---|---|---|
| **deadline order** | 0.081 | 0.354 | 0.915 | 0 | 0.14% | 12.8 | 93% |
| deadline order, host short of CPU | 5.98 | 44.4 | 0.551 | 93,383 | 55% | 14.3 | 94% |
| equal | 12.6 | 73.0 | 0.496 | 176,506 | 118% | 16.0 | 99% |
| paced | 13.2 | 76.9 | 0.482 | 155,279 | 97% | 17.4 | 99% |

**The last three rows measure the machine, and say little about order.** The hall leaves this machine 7% to spare. The
rivals write smaller chunks and so need more. Phones then read 2 to 3 s late, take their links for late and ask again,
and the duplicates use what CPU is left. The second row is deadline order in the same state: during that run the host
kept the machine's cores waiting for 326 core-seconds, against 1 in the first row. So the brake on thefts
([rescue.md](rescue.md)) did not prevent that spiral, and more has been done about it since.

## A small hall

`kestrel scenario match-night --seats 900 --links 6 --duration 60`, one run each, with the cores 42% busy:

| | p50 | p99 | p99.9 | quality | starts over 2 s | waste | links' cores |
|---|---|---|---|---|---|---|---|
| **deadline order** | 0.052 | 0.143 | 0.338 | 0.826 | 0 | 0.07% | 0.77 |
| equal | 0.447 | 1.84 | 2.01 | 0.779 | 8 | 3.1% | 1.03 |

This is the fair comparison, and it is near the model's. Pacing came later, in five such halls of 70 s side by side, with the cores 56% busy:

| | p50 | p99 | quality | stalls over 1 s, starts over 2 s | waste | links' cores |
|---|---|---|---|---|---|---|
| **deadline order** | 0.056 | 0.192 | 0.833 | 0, 0 | 0.10% | 0.95 |
| equal | 0.440 | 1.79 | 0.780 | 0, 13 | 2.4% | 1.26 |
| paced | 0.859 | 1.93 | 0.750 | 2, 0 | 3.9% | 1.81 |

**Why deadline order.** With equal shares a tap gets a hundredth of a busy link, and with pacing a two-second segment
takes most of a second even at a low rung. Only deadline order gives a waiting fan the whole of its path, at the cost of
fans who have seconds in hand.

**Our wrong guess** was that one machine could compare them at full size. That needs a machine for each link, and has
not been done.
