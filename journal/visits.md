# A path is served by the visit, and is silent until a part is needed

**The problem.** An edge's time goes by the write, the poll and the read, and hardly by the byte. In a full house each viewer cost 8.9 writes, 15 polls and 3 reads a second, for five parts.
A quarter of the writes were bare statuses, and every path was looked at 20 times a second. On radios, which nobody had profiled, each viewer cost 45 polls: a shut window had every path polled at every tick.

## The design

- **A visit** (`schedule/visit.go`) takes a path's later pieces too, as far as the link's slack allows. A write is as long as its first piece can wait, since a phone sees none of a frame until all has come.
- **Silence** (`proto.Silence`) follows what the phone has in hand. Both ends work it out from the last status and the first part that the path owes, so no message changed.
- **A timer wheel** (`schedule/review.go`) has each path's next review. A link with no paths skips its ticks.
- **A radio polls** a path once its write has had most of the usual wait.
- **A calm phone** reports every other slot.

## What each change gains

Simulated: 900 seats on six full wires or 675 on 18 radios, for 64 s with a goal. Counts are for each viewer-second. The first five rows are of seed 1, in trial form.

| On wires | Writes | Bare | Polls | Quality |
|---|---|---|---|---|
| Before | 8.9 | 2.2 | 15.0 | 0.892 |
| Silence alone | 7.0 | 0.4 | 12.6 | 0.892 |
| Writes of 80 ms alone, each of one part | 7.9 | 2.2 | 13.7 | 0.891 |
| Those and visits, with statuses as before | 7.1 | 3.6 | 12.8 | 0.887 |
| All three | 4.3 | 0.8 | 9.1 | 0.887 |
| As it stands, on seed 3, with taps that land at the delay | 5.3 | 0.6 | 10.2 | 0.891, from 0.893 |

| As it stands, seed 3 | Before | After |
|---|---|---|
| Writes at a delay of 1 s; with 0.5% loss | 8.8; 9.7 | 7.8; 5.9 |
| Polls on radios, whose 4.7 writes are as they were | 45 | 26 |
| Reads on wires; on radios; at a delay of 1 s | 3.0; 2.1; 3.0 | 2.2; 1.5; 2.9 |
| Reviews of paths | 50 | 10 or fewer |

The counts before are of seed 1.

**On real processes the gain is far smaller than that in writes.** These drills had four cores of a machine whose others were overloaded, and compare 3697c65b with its parent, in turn. Trust no single step.
The origins and the studio do fixed work, so their time shows how slow the machine was.

| Cores for each Gbit/s; cores at the goal's peak; fixed work | Before | After |
|---|---|---|
| 900 seats on wires | 0.547, 0.558; 2.06, 1.94; 0.45, 0.47 | 0.507, 0.523; 1.89, 1.85; 0.49, 0.48 |
| The same at a delay of 1 s | 0.553; 2.06; 0.46 | 0.529; 1.85; 0.49 |
| 675 seats on radios | 0.631; 2.07; 0.49 | 0.587; 1.84; 0.51 |
| 450 seats with 0.5% loss, all changes. The cores did not keep up | 1.04, 1.08 | 1.06, 1.02 |

That is 4 to 7%, or 8 to 16% against the fixed work. With 900 seats and loss both builds collapsed, the new one further.

**The earlier evenings** were simulated on seed 2 with and without all of this: twelve, the large ones cut to 9 links. Quality moved by 0.002 at most, either way, and the wait at p99 by 7 ms at most.
The cut halls have two neighbouring links fail together, which stalls fans with either build. Those waits were longer with visits: 4.5 s for 3.5 on `edge-night`, and 3.1 for 2.9 on `match-night`. We did not trace that.

With 900 radios, 50 cameras and 400 phones on two edges, both builds filled their cores. They served 0.05 Gbit/s before and 0.20 after. Reviews, slots and news of parts for idle links are still about 15% of such an edge.

## Tried and dropped

| | Result |
|---|---|
| Dealing a segment's parts in runs (e38a8b6c) | 3.65 writes for 3.98. The split was followed less closely (0.967 for 0.977), and near live it saved nothing. |
| Key frames on one path too | 0.2 writes fewer, and `split_followed` 0.94. |
| Visits that reach 0.6 s or without bound, for 0.4 s | 0.35 to 0.6 writes fewer, for up to 0.002 of quality. |
| Writes of 120 or 150 ms, for 80 | 0.2 to 0.4 writes fewer. A tap may wait behind them. |
| Holding parts on a wire that has no backlog | 0.15 writes fewer, and more changes of rung. |
| A visit out of turn in place of a status, as on radios | 0.1 writes fewer, for 0.002 of quality. |
| Adding the visit's reach back to the slack | No quality regained, and longer stalls. The loss is in the phone's forecast. |
| Telling a quiet path of a new ceiling (until b7891726), or of a new rate | No gain that we could measure. |
| Visits of 6 or 10 ms on radios, for 3 | 4.2 writes for 4.7, at 0.008 of quality. |
| Later polls on wires | 8.4 for 10.2, which is about 1% of an edge. |

## Wrong guesses

- **A radio could poll after the usual wait.** The wait is measured by those polls, so it confirmed itself: quality fell to 0.45. At four fifths, phones that held back acknowledgements still took up to half from the others.
  So the path's own last wait bounds it too, less a turn. A path whose rate has fallen is polled as before, or its return goes unseen. So are all while any write is late, or the liars still took a tenth.
- **Statuses were only for phones.** Their acknowledgements also showed a link that its wire was alive. With a quarter of its phones lost and the rest quiet, it took the wire for dead on 7 networks of 12. Paths are not quiet while the link is jammed or its wire in doubt.
- **1.1 s before a part plays was soon enough to notice a silence.** Beside a link that said it was jammed, a fade then stalled fans for up to 2.5 s. The lead now follows the slack.
- **Any path could take a long write.** Under a train's worth, it passed the shaper at once, and a path of 1.4 Mbit/s was taken for 2.2. With a floor of one train that still happened on 3 evenings of 200, and with two for a path that has shown its limit, on none.
- **A hung edge needed more statuses.** See [N-supply-13](bugs/n-supply-13-overloaded-edge-hangs.md).

## A gathering, found on the way

The change of polls drew the radios' evenings anew, and a crowd that walks onto one radio then failed its test. Its hall broke promise 5 on 22 to 29 evenings of 96, whichever way radios polled.
The roamers' traffic lowered the radio's usual time, and with it the watchers' floors.

| Of the roamers' time, the plan is told | Evenings of 96 that broke it | Of those, by a wait | Long stalls, steady or not |
|---|---|---|---|
| What the lowest rung needs | 29 | 0 | 364 |
| At least a quarter | 12 | 1 | 369 |
| **At least half** | 5 | 0 | 433 |
| All | 4 | 4 | 640 |

On 160 other evenings, half took the breaches from 34 to 6, the steady waits from 1 to 2, and the long stalls from 614 to 726. Going under the floors sooner in a crowd did not end those waits.

## What stands in the way

- **Writes were under a third of the time.** After the change, in one profile on wires, the kernel had 40%, Go's runtime 22%, the cipher 11% and the link's decisions 14%. No part of those last is over 3.5%.
- **Near live there is no backlog,** and every part is needed within a second, so 2 of the 7.8 writes are still bare.
- **Radios** write as before. Longer turns cost quality.
- **Not done.** A write still allocates its messages, about 2% of an edge, and a path's state is as large as it was. The thrifty mode shares visits, silence and the wheel, and keeps its own rules in `pathrate`. The link's core grew by 280 lines.
