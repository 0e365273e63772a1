# Borrowed airtime

## The problem

About 13 of 100 random Wi-Fi evenings broke promise 5, after [three rounds of rules](turns-on-radios.md). All figures here are simulated.

Traces of the radio's own queue showed four things that no estimator's rule could mend:

| Seen | Why |
|---|---|
| Far halls broke most. | The window held a whole round trip at the declared rate. When other traffic slowed the radio, all of that became queue, so the link took turns from that traffic while its buffers were full. The traffic does not go away, and a dozen bursts were waiting by the time that the buffers were empty. |
| A quiet radio stood idle for over a second, and its fans ran dry. | A phone had roamed away, and was then found twenty times slower. Its bytes in flight were charged again at that rate, and the excess never counted as late, so it shut the window. |
| Grants "expired behind a queue". | They had not. A phone heard nothing for about half a second, took its edge for dead, and changed to a backup that had no grant for it. |
| A dead radio's crowd starved its neighbour's fans. | Its link went on sending at the old rungs, with a window that widened as they ran dry. |

## The design

A radio's work is conserved: what the link takes from other traffic is a debt. Weak phones need that debt low, since each burst lengthens the round. So:

- The window is what the radio carries in a round trip, plus a fixed queue. The queue grows only in the last third of the buffers (`schedule/turns.go`).
- For 8 s after a tap, and 5 s after a roam is located, a viewer has no floor, is the first to be deferred, and waits behind settled fans who are running dry.
- A radio that delivers nothing to anybody holds its phones at the lowest rung, in half the queue, for 4 s.
- Statuses are written earlier by the radio's wait, and the slack that they tell is less by it.

## How it was measured

Single radios were cut out of 80 busy evenings, with their fans and their other traffic. Of 891, the 70 that broke the promise or nearly did are the bench.
One run of a rule against another could not rank them: 140 runs move by 4 broken ones by chance. So each run drew every rule at random, and the effects are from a regression over 700 to 2,240 runs.
The rules were chosen on this bench, which flatters them.

| Each rule by itself. 37% of the first table's runs broke, and about 20% of the later ones | Change in the share that broke, ±0.017 | Quality on those radios |
|---|---|---|
| The round trip at the rate that is carried | -0.022: stalls -0.065, low rungs +0.044 | -0.006 |
| Going under the floors only if a quarter more would not do, which takes those low rungs back | -0.050 | 0 |
| Unsettled viewers wait behind those who run dry | -0.063, and -0.016 for roamers alone | 0 |
| That wait is 0.4 s at most | -0.040 | 0 |
| They have no floor | -0.035 | -0.004 |
| They are deferred first | -0.040 | 0 |
| Only a settled phone narrows the queue | -0.046 | 0 |
| A silent radio | -0.027 | 0 |
| Earlier statuses, and less slack told | -0.019, which is within the noise. The wait fell by 0.08 s | 0 |
| Dearer bytes count as late | -0.009, likewise. It is a plain bug, and has its own test | +0.001 |
| No rule for lagging paths, which is deleted | -0.007 | 0 |

## What lost

These were a few lines each, and were not committed.

| | |
|---|---|
| A queue up to seven times as long | +0.077. Rounds starve weak phones, and borrowed time passes for free time. |
| Taking the radio for full whenever its round is long | +0.031 |
| Holding the round to what the weakest phone needs | +0.020: fewer stalls, but the radio seemed slower and went under its floors. |
| Floors with no margin while dry | +0.16: stalls -0.06, low rungs +0.23. Every other way to lower floors traded about one for one. |
| Serving first whoever has lately stalled | +0.021 |
| Sending nothing that is due later than a starved phone's piece | -0.024, but one phone could then hold a whole radio dry. |
| Calling a jammed radio overloaded, so that no phone leaves its edge | -0.040, but many more long stalls. |
| Telling each phone its own slack | No fewer breaches, and 0.017 less quality. |
| A shorter queue while buffers are full | Nothing, and 0.007 less quality. |
| Deferring settled fans with no allowance for roamers' time | -0.035 on the bench, but 43 of 60 gatherings broke, against 1. |
| The access point's mean rate, and no learning | -0.044. It would lose fades that nobody reports. Freezing the learner beside other traffic gained nothing. |

The edge's picking each segment's rung was not built. A phone that is behind already chooses 0.4 s before the edge would.

**The wrong guess was that shedding earlier is the lever.** With every fan at its floor all evening, 28 of 140 runs still broke, against 56. The order and the length of the queue did as much, and cost 0.01 of quality and not 0.28.

Packets are now marked for Wi-Fi's video class. The simulator's radio has no classes, so that is in none of these figures.

## New seeds

| Random Wi-Fi evenings | Before | After |
|---|---|---|
| Seeds 73001 to 73200: broke a promise, by either judge | Not run. It was 13 of 100 on other seeds | **13**, where the aim was 8 |
| The first 80 of those | 7, by the independent referee alone | 5, by either |
| Their long stalls | 83 | 79, which is within the noise |
| Their wait p99, mean, s, and quality | 0.315, 0.843 | 0.293, 0.840 |
| Seeds 73201 on, stopped after 64 | Not run | 4 |

222 random wired evenings (`any-night`, from seeds 74001 and 75001, at `2764ef85`) broke no promise by either judge, and had 4 long stalls in all. The 400 that were asked for were not reached.

| Benches that the rules were chosen on | Before | After |
|---|---|---|
| The 70 hard radios, twice each: broke promise 5 | 53 of 140 | 23 to 29 with nearly the final constants |
| 60 gatherings: broke it, and long stalls | 1, 324 | 0, 182 |

None of this was drilled. Of four new breaches that were traced, three were a floor one rung too low in the evening's first 22 s, and one a phone that left for a backup with no grant.

## What stands in the way

The floors are a rung too high in 38% of settled choices, since the usual time is a mean of few bursts and needs its margin. An oracle's floors took the bench's stalls from 25 runs to 13.
Most of the rest are phones of 13 to 20 Mbit/s beside ten bursts or more, which get under two thirds of the lowest rung however little the others are sent.
