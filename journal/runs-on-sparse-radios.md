# Promise 5 on radios: a third tracing

**This gained nothing beyond the noise on new seeds.** It goes on from [equal turns](turns-on-radios.md). All figures are simulated.

## The causes

Of `any-wifi` seeds 21001 to 21120, 20 broke promise 5. The first breach of each kind in each was traced. In 16 of those 21, other traffic took over a quarter of the radio on average.

| Likeliest cause | Breaches | Mend |
|---|---|---|
| TCP was slow after a loss, behind a queue of about 0.1 s. The path seemed weak or astray, or its grant ran out. | 7 | None |
| A run of other traffic had taught the learner a rate 17 to 30% too low, so the floor was too. | 5 | It goes half a standard deviation under a fresh word, and not two. |
| The usual time had followed such a run down, so the floor was too low. | 4 | It is no longer tied to the mean of 4 s. |
| The whole radio ran dry. | 4 | None |
| A weak phone's equal turns were too few for the lowest rung. | 1 | None |

## What was tried

The bench has 42 radios that had shown a breach, each cut out with its fans and played three times. Counts move by about 5 by chance. What lost was a few lines each, and was not committed.

| | Broken, of 126 | Two under | Steady stalls | Wait p99, mean, s | Quality | |
|---|---|---|---|---|---|---|
| Before | 47 | 69 | 50 | 0.93 | 0.806 | |
| [Jumps](jumps-in-rates.md), and the usual time | 41 | 50 | 63 | 0.95 | 0.807 | Kept. On the first 20 radios, the usual time alone took 46 two under to 14. |
| *Each of these adds to the second row* | | | | | | |
| Half a standard deviation | 41 | 36 | 39 | 0.98 | 0.808 | Kept |
| Restarting BBR every two round trips, but not in a repair | 44 | 68 | 90 | 0.99 | 0.806 | |
| A path that is astray keeps its floor | 41 | 45 | 63 | 0.96 | 0.807 | |
| All risk 0.5 s before the dearest wait alone | 33 | 49 | 35 | 1.00 | 0.807 | `busy-wifi` then waited 0.57 s, and not 0.43. |
| The first, third and fourth together | 30 | 27 | 35 | 1.02 | 0.808 | Likewise, 0.54 s. |
| *Each of these adds to that* | | | | | | |
| A lagging path is told only its measured rate | 39 | 53 | 32 | 0.90 | 0.807 | |
| The plan books no more than the usual time | 36 | 34 | 36 | 1.02 | 0.802 | |
| The longer the queue, the less time any phone may take | 37 | 45 | 32 | 0.91 | 0.772 | |
| The more other traffic, likewise | 31 | 31 | 30 | 0.99 | 0.801 | |

## New seeds

| | Before | After |
|---|---|---|
| `any-wifi` 23001 to 23140: evenings that broke promise 5 | 19 | 16 |
| Segments two under fair | 15 | 9 |
| Steady stalls of over 1 s | 12 | **16** |
| Wait p99, mean, s | 0.341 | **0.354** |
| Quality | 0.838 | 0.838 |
| `busy-wifi` 21 to 28: evenings broken, long stalls, wait | 5, 33, 0.39 s | 6, 33, 0.40 s |
| `busy-wifi` 11 to 18, which were used in choosing | 2, 18, 0.43 s | 2, **27**, 0.43 s |
| `wifi-night` 11 to 14: wait, struck, quality | 0.089, 0.21, 0.928 | 0.087, **0.38**, 0.928 |
| `blind-wifi`, the same | 0.098, 0.50, 0.922 | 0.100, 0.40, 0.922 |

## What is left

Much of it is on radios with three to five fans. A fair rung there takes a tenth to a half of the time, and beside a run of other traffic a phone's equal turns give it 7 to 16%.
It must then stall or go two rungs under. Most rules above only trade one for the other.
