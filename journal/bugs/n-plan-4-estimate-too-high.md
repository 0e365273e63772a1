# N-plan-4: paths were measured about a tenth too high

## How it showed

After the fix of [F-8](f-8-estimate-stays-low.md), a drill of match night with 150 seats told the plan 109 to 110% of what paths under 10 Mbit/s carry, at the median. Before, it told 100 to 103%.
In the simulation, a path with 1,435 kbit/s of payload was taken for 1,475 at the median and up to 1,563, and two readings in 720 were over the limit of `TestThePlanGoesByWhatTheLinkMeasures`.

## Cause

1. The last bytes of a spell were given whatever time made the spell fit the estimate, even none. So an estimate that was a little high confirmed itself.
2. The estimate rose on one high sample, and fell only on two low ones in a row. Real TCP delivers long trains, which polls see early or late, so samples are noisy and the estimate rode on top of them.

## Fix

The last bytes take at least half of the time that the estimate gives them. A sample near the estimate moves it either way only if the one before agrees (`meter/sample.go`).
In a drill with six paths of 1.3 to 6.5 Mbit/s for each rule, the paths' medians went from 105-115% to 102-106%. The first change alone left them at 105-113%.

## Cost

Phones on weak paths get a rung that they only just cannot carry less often, so quality is about 0.02 lower in halls of such paths, and 0.004 on 24 wild nights.
On 31 small evenings of weak, fading and healing paths, steady waits went from 14 to 7, and segments two rungs under fair from 38 to 47. Six evenings of `thin-paths` hold.

A lossy path is still told by its recent best, which is higher. In a drill of `lossy-night` before the second change, that was 110% under 3 Mbit/s and 125% up to 10. Before the fix of F-8 it was 101 and 113%.

Drills of 90 seats on six links of 30 Mbit/s, one run each. They compare the code before the fix of F-8 with all that has changed since, in the phone too:

| Evening | Wait p99 before, s | Now | Quality before | Now | Waste before | Now |
|---|---|---|---|---|---|---|
| `match-night` | 0.071 | 0.079 | 0.825 | 0.815 | 0.5% | 0.5% |
| `lossy-night` | 0.178 | 0.186 | 0.760 | 0.734 | 0.5% | 1.1% |

## Tests

`TestAnEstimateThatIsALittleHighDoesNotConfirmItself` and `TestNoiseDoesNotRaiseAPathsEstimate`.
