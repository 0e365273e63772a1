# What gives when a link has too much to send

**The problem.** A plan books nominal bitrates. Pictures can run 40% over those for many seconds, and a goal empties every buffer at once.
With 6 s in hand, phones rode that out. At 2.5 s behind the camera they have about 2 s, and a link that is 10% short uses that up in 20 s.
Deadline order then makes everyone late together. In the first simulations that was the cause of nearly every long stall.

| Who sheds | Commit | What happened |
|---|---|---|
| The plan: a busy link offers it less | `8e92179` | 4 of 12 random evenings broke a promise, with 22 long stalls in 10,000 viewings and a median wait of 0.43 s. A report, a plan and the next segment take up to 3 s, which is more than the buffer. Plans also swung. |
| Nobody: book 95% | `2f81be6` | No long stalls, but quality fell by 0.03 on every evening, heavy or not. |
| **The link: a ceiling in each status** | `592a640` | 2.3 long stalls and 0.28 s on harder evenings, with the rules that came after it. It reaches a phone before its next choice of rung. |

The first and last rows differ in [their rescue](second-path.md) too.

The ceiling is the rung at which the next segments of the link's viewers would just fit, in hundredths. Phones take turns at rounding it up, so
the load falls smoothly and not by a third at once. The highest rungs give way first, as in the plan. It stops one rung under the link's fair
rung, because of promise 5.

Two things lower it. The link knows the weight of a replay's next segment, and of a camera's last. And it knows its slack: how long before their
deadlines its pieces are leaving. Without the first, the worst evening in 20 waited 0.85 s and not 0.51. Without the second, a full house with no fault
at all slid into stalls of 2.5 s.

## What it costs

Rungs change more often. A ceiling that followed every segment changed each phone's rung three times a minute after a goal. So it ignores weights under 1.15,
and a phone keeps its turn at rounding for minutes.

The shape of the curve matters too. We first shed nothing until half the live delay was gone, and then steeply. Phones follow a segment later, so that overshot.
With *x* the share of the live delay that is missing, simulated at full size, once each:

| Capacity kept back | Full house: changes of rung a minute | Match night: quality |
|---|---|---|
| 0.4 (2*x* - 1), from *x* = 0.5 | 1.18 | 0.943, on an earlier build |
| 0.33 *x*² | 0.89 | 0.9397 |
| **0.4 *x*^2.5** | 0.92 | 0.942 |

## What is not solved

Where the lowest rung that promise 5 allows does not fit, nothing is left to give. A phone then either stalls or goes two rungs under.
The phone keeps to the rung until it has stalled for a slot.

## The rule for the ceiling

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

Deadline order cannot make bytes. When pictures run heavy, or a goal has emptied the buffers, somebody must take less than the plan
has granted. So each status has a **ceiling**: the rung at which the next segments of the link's viewers would just fit. It falls as
the slack shrinks. On a link with under 12 viewers, the one with the least in hand lowers only its own ceiling, since it may be lying. The highest rungs give way first, and the ceiling goes no more than one rung under the link's fair rung,
unless the pictures are so heavy that the whole wire could not carry that.
