# The rung of a viewing's first segment

**This design has been [replaced](parts.md).** It fetched whole segments. `7725995` holds it.

**The problem.** Nothing plays until the first segment is whole, so its size is the wait. But a replay has only eight
segments, so the first is also an eighth of its quality.

**The options** are in `3286491`, behind `kestrel drill --set trial=NAME`.

- **`first-lowest`.** A fan who is waiting always gets the lowest rung.
- **Within 70 ms.** The highest granted rung that the paths can bring in 70 ms, and otherwise the lowest.
- **`first-granted`.** The granted rung. It starts again lower only when it has overrun the time that it should need.

Each row is one match night of 9,000 seats on one machine, whose 32 cores were 93 to 94% busy.

| | p50 | p99 | p99.9 | quality | stalls over 1 s | waste | two rungs under fair | crowd held up |
|---|---|---|---|---|---|---|---|---|
| lowest | 0.069 | 0.202 | 0.297 | 0.908 | 0 | 0.09% | 1 segment | 0.12 s |
| **within 70 ms** | 0.081 | 0.354 | 0.684 | 0.915 | 0 | 0.14% | 0 | 0.23 s |
| granted | 0.174 | 1.78 | 2.72 | 0.903 | 371 | 0.89% | 7 segments | 1.76 s |

The last column is the longest that the machine kept the phones from running. The other run at 70 ms collapsed while the
host withheld CPU ([link-order.md](link-order.md)). A limit of 40 ms (`first-40`) was built and not run.

**The granted rung loses.** It doubles the median wait. Its tail and its quality are also worse, but the machine stalled
in that run, so we cannot say how much of that is the rung.

With cores to spare (3,150 seats, two goals in 95 s, one run each) 70 ms gave a median of 0.054 s, a p99 of 0.117 and a
quality of 0.866, and 35 ms gave 0.043, 0.113 and 0.852. The slowest 1% are weak phones, which start at the lowest rung anyway.

**The lowest rung is a real rival.** It gave up 0.006 of quality and had the shorter wait, though by a margin that one
run on a full machine cannot settle: an earlier run at 70 ms, with a fifth of the cores idle, waited 0.158 s. A limit
stays because it leaves more room over the quality target of 0.90, and has since been lowered to 50 ms.

**Where fans hop** between short replays the first segment weighs most. On `hopping`, with 450 seats for 40 s, side by side:

| | p50 | p99 | quality |
|---|---|---|---|
| lowest | 0.053 | 0.144 | 0.641 |
| **within the limit** | 0.065 | 0.146 | 0.676 |
| granted | 0.095 | 0.330 | 0.750 |

The limit costs the slowest 1% nothing, and wins a third of what the granted rung would. A venue whose fans only hop might prefer the granted rung.
