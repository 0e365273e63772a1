# The first part, and the last broken evenings

**The problem.** Match night waited 0.060 s simulated and 0.107 s drilled, on a machine that kept up. None of the drill's tail was stalls or faults: it
was all start-up. And one random evening in thirty still broke promise 5.

`b00959d` has a switch for each choice below, but for those that the last section adds.

## Why the drill waited twice as long

We logged each tap of a hall of 900 seats with one goal: the rung, what the phone believed of its paths, and when each piece came.
In the drill the link took slow paths for up to seven times as fast as they were. Its shaper passes a train of 32 KiB at once and charges for it
afterwards, as a radio that sends frames together nearly does. The meter allowed for 16 KiB, and took two parts that had each arrived at once as proof
of a fast path. The phone then dealt much of a key frame to that path. The simulation's trains were 16 KiB. With 32 it showed the same, so it keeps them.

| One run each, each row with those above | Slow paths' estimate over the truth: median, p99 | Simulated wait: median, p99 | Drilled p99 |
|---|---|---|---|
| Before, with trains of 16 KiB | 0.95, 1.25 | 0.034, 0.055 | |
| Before, with trains of 32 KiB | 1.51, 4.16 | 0.037, 0.096 | 0.103 |
| The meter allows for 32 KiB, and counts two bursts by the time between them | 0.99, 1.83 | 0.035, 0.067 | 0.081 |
| **A piece that is about to play ends its frame** | | **0.025**, 0.055 | |
| The Welcome has the kernel's round trip, and a link that is merely busy is not benched | | 0.024, 0.053 | |
| A tap supposes 6 KiB in the way on each path | | 0.025, 0.053 | 0.059, 0.062 |

- **The frame.** A link wrote a key frame's slices and the next part or two as one WebSocket frame, which a phone gets only whole.
- **The round trip.** Until its first status a phone went by the time that its greeting had taken, which in a rush is 50 to 500 ms. It then gave its
  whole first key frame to whichever link had answered soonest.
- **Bytes in the way.** One slice on a path of 1.5 Mbit/s saves 1 ms, and can wait 60 ms behind the last viewing. 12 KiB did as well, and 24 worse.
  The last two rows moved only the p99.9, from 0.085 to 0.07.

On a quiet night paths run near their ceilings and hold queues of 20 to 50 ms, which a tap waits behind. Three seeds of 750 seats:

| | Wait p99, s | Cost on match night |
|---|---|---|
| The key frame must take 35 ms | 0.080 to 0.091 | |
| The link keeps less in each socket, or in flight | 0.076 to 0.094 | |
| It must take 25 ms | 0.073 to 0.075 | Not run; 28 ms cost 0.0005 of quality |
| **It must take 45 ms, with each path's queue counted** | 0.067 to 0.075 | None |

## Why evenings broke

We traced the failing phone on each of the twelve evenings that had broken.

| What happened | Seeds | Now |
|---|---|---|
| Under 1% loss one timeout took a path's estimate from 12,565 kbit/s to 904. The plan followed, and short parts could not show that the path carried more | 19, 1189, 1290 | The plan hears the path's best recent rate. Seed 19 still breaks now and then |
| The plan was told twice the estimate of a lossy path, and put 2,250 kbit/s on one of 1,500 | 1100 | That rule is gone |
| In a rescue the phone told the slower link of every piece, 125 times a second, until the link hung up on it as a flood | 1168 | It tells once for each part |
| A busy link was benched for one late part, and the whole next segment went to a link with no slack | 1040 | A link is benched by its own word that it is jammed |
| A link sags to a fifth, and a weak path's wait for the wire is taken for its own queue. Its estimate stays at 200 kbit/s for 10 s | 1010 | **Not mended** |

These are on 48 hard evenings: those twelve, and 36 with loss. Between builds that should not differ, 1 to 3 evenings break and the mean wait moves by 0.005 s.

| | Broken | Long stalls in 10,000 | Wait p99: mean, worst in 20 | Quality | Waste |
|---|---|---|---|---|---|
| The first part's rules alone | 5 | 3.5 | 0.370, 0.80 | 0.841 | 1.03% |
| And those of the table above | 1 | 0.7 | 0.340, 0.53 | 0.843 | 0.94% |
| And bytes in hand are spared (below) | 1 | 1.3 | 0.344, 0.53 | 0.845 | 0.77% |
| The same, but jammed links count like others | 3 | 2.2 | 0.362, 0.65 | 0.844 | 0.76% |

Dropped as no gain: halving an estimate at most once a sample, allowing for twice the wire's mean queue, and taking a long backlog as proof of a path's limit.

## Starting a segment again

The browser's test of a falling grant failed in 2 runs of 7, since the page fetched part of a segment at one rung and played another. We simulated its hall 240 times.
Any late part started the next segment again at a lower rung, even when the rescue took 50 ms.

| A segment starts again lower | That hall wasted bytes | Hard evenings' mean wait | 2% loss: median wait of 36 or 48 networks |
|---|---|---|---|
| At any late part | 28 times | 0.340 | 1.28 |
| Only if no other link can help | 6 | 0.347 | |
| Only with under 300 ms in hand | 1 | 0.358 | |
| The same, or at any late part if none of it has come | 1 | 0.344 | 1.66 |
| **The same, with 200 ms and ten round trips for the 300** | 0 | | 1.29 |

The last column is the evening of `TestLossCostsRoundTripsAndNoCollapse`, which caught the fourth row. Its bound of 1.5 s is for one seed of the network.
Of 48 others, 6 are over it (1.04 to 1.73 s), where 2 of 36 were before (0.94 to 1.75 s). So a change that does no harm can still fail that test.

Other tests caught three more faults, which were mended after the trial. A path that had faded came back too slowly, so two bursts count as before up to the first guess.
A phone whose links had all just fallen silent chose the lowest rung with 4 s in hand, and now waits. And a rescued part due in 130 ms shared its frame with the next.

## The simulation's probe

With long trains simulated match night fell from a quality of 0.942 to 0.939, and the drill did not. The model of TCP sent a whole train again as a probe while the first
copy still stood in its own host's queue, which Linux does not do, and the link took that 1% of its wire off what it offered. Mended, it gives 0.941.

## Long jitter

[Wild nights](wild-nights.md) with a least round trip of 4 ms and up to 96 ms of jitter collapsed. The link bounded its bytes in flight by the least round trip, delivered
too little, and took its wire for slow. It now goes by the least *smoothed* round trip since a connection's first 64 KiB, less 8 ms.

| The round trip that bounds the flight | Wait p99 on seeds 14, 24, 36 and 39, s | |
|---|---|---|
| The least | 59, 31, 2.8, 13 | |
| Three quarters of the least smoothed, also for telling a queue | 26, 0.55, 5.1, 0.22 | |
| All of it, also for telling a queue | 0.32, 0.66, 0.78, 0.19 | A path that is slow from the start hid its queue, and read up to half too fast |
| All of it | 0.35, 0.58, 1.07, 0.46 | A quiet night waited 0.079 s, not 0.072 |
| **All but 8 ms** | 0.32, 0.63, 1.08, 0.25 | |

## Wrong guesses

- We blamed the drill's busy processors for the gap, and then its faults. It was the meter, and the simulation showed it once it had the drill's trains.
- We took the broken evenings for bad luck under loss. Four were plain faults.
