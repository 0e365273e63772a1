# When a phone moves a piece, and when it starts again lower

**This design has been [replaced](second-path.md).** It fetched whole segments. `7725995` holds it.

**The problem.** A link that is busy, one that crawls and one that is dead look alike from a phone: nothing comes.
Leaving too late stalls the fan. Leaving too early sends every byte twice, just when links are fullest.

**What the link adds.** It answers every request at once with the wait that it expects, and again when that slips.
So the phone has one forecast for each path: its turn, plus its bytes at its rate, plus twice the time that it is
overdue. Every decision is a comparison of those forecasts.

## First design: deal again (`a43c45c`)

Whenever the segment was going to be late, the phone dealt all missing pieces out afresh, and dropped whatever had
come, or still came, for a piece that had changed hands. One link's work for each piece made a bad piece easy to blame.

It failed in three ways, each found by reading the slowest viewings' messages one by one.

1. An emptied path looked fresh again, so pieces went back to the dead link that they had just left. A tap on a
   dead link took 320 ms where the live path alone needs 168.
2. Between two busy links pieces bounced at the speed of a round trip.
3. After one 50 ms hiccup the phone chased its own forecasts, throwing away good bytes each time. One start-up
   wasted 414 kB on a 204 kB segment and took 1.24 s. The waste also used up the viewer's entitlement, which made
   the link slower still.

We first took (3) for a TCP stall on the strong path. The trace showed the bytes arriving, and being dropped.

## Second design: steal when idle (`8c337db`, kept)

Only a path that is about to run dry takes pieces, from the end of the latest path, and only 60 ms of work at a
time. Bytes that were already on their way are still accepted. A wrong forecast then costs one small theft, and the
next one undoes it. A piece that two links had a hand in and that fails its check blames neither: it is fetched again.

| One goal, 3,150 seats, one run each | p99 | p99.9 | waste |
|---|---|---|---|
| deal again | 0.183 | 0.375 | 0.36% |
| steal when idle | 0.128 | 0.199 | 0.26% |

The second run also spread announcements more widely and used smaller crowd processes, so not all of the gain is this.

## Later corrections

- A phone that is slow to *read* takes every link for late. On starved cores that spiralled to 1.2 MB of waste for
  one segment. The gain that a theft must bring now grows with the waste so far.
- A rescue spent the entitlement that the next tap needed: start-ups of 0.63 s on a 53 Mbit/s path. One segment's
  worth is now kept for urgent requests.
- A viewer whose plan had moved 94% onto a path that then faded had almost no entitlement on its good link, and
  stalled for 3 s. Every viewer is now entitled to the lowest rung on any one of its links.
- Thefts went on until all paths would end together. A viewer whose plan filled a weak path took nearly every
  segment over its strong one instead, ran out of entitlement there, and once in 760,000 segments fell two rungs. They
  now stop when the segment is in time. Leaving a third of such paths free in the plan would also have done it, but cost
  a quiet night's plan 0.4% of quality.

## Giving up rungs

Deadline order cannot make bytes. After a goal 80% of the house needs its second segment about 2 s sooner than it
would have, and a smaller request does not get an earlier turn, so no phone gains by shrinking for its own sake.
Instead each link publishes its slack, and phones that are about to ask give way: first those who hold an odd rung,
then everyone by one rung, and to the lowest only when every one of their links is late. Dropping to the lowest on
the *mean* slack put viewers two rungs under fair whenever one link stopped for half a second.

A fan who has been watching for 10 s gives up one rung at most at the second step. On a quiet night two viewers whose
odd rung was in truth their fair one had given up two, on links whose slack only looked short because weak paths ask early.

## When the phone itself is short of processor time

On a machine that could not keep up, one match night collapsed and stayed down: 55% of all bytes were waste. A phone
that reads late takes its links for dead, asks the others for the same bytes, and so has more to read. The brake on
thefts did not help, because pieces left *dead* paths without it. Four things now hold that back: the phone acts only
once it has read all that has arrived; it excuses its links for as long as it overslept; a path that was wrongly taken
for dead gets more patience; and its late bytes still count.

With twelve busy loops beside a hall of 450 on two cores for 8 s, one run each, the first, third and fourth of these took
waste from 4.6% to 0.5%, and stalls over 1 s from 504 to 254.

## With less rescue

`3286491` has two plainer phones, behind `kestrel drill --set trial=NAME`. Both still choose a rung that their paths
can bring in time. Each row is one match night of 9,000 seats on one machine of 32 cores.

| | p50 | p99 | p99.9 | quality | stalls over 1 s | waste | machine busy |
|---|---|---|---|---|---|---|---|
| pieces move only off dead paths (`dead-only`) | 0.143 | 5.53 | 9.75 | 0.923 | 2,519 | 0.04% | 96% |
| thefts, but never a lower rung (`no-lower`) | 1.18 | 10.6 | 14.5 | 0.902 | 3,324 | 2.8% | 97% |
| **thefts, fresh starts and giving up rungs** | 0.081 | 0.354 | 0.684 | 0.915 | 0 | 0.14% | 93% |

We expected thefts alone to land between the other two. They were the worst: when every link is behind, moving a piece
only adds duplicates. Giving up rungs is what keeps the wait short, and it costs about 0.01 of quality. It also sheds
CPU, so on a machine this full the gap is overstated. Giving up rungs without thefts was not run. A second run of the
last row collapsed (p99 44 s, 55% waste) while the host withheld CPU: see [link-order.md](link-order.md).

## Coming back after a cut

A fan whose one good link had been cut stalled for 1.11 s after the cut healed. We blamed the phone's redial. In a hall of 600
where half the fans of a cut link had only 400 kbit/s besides, stalls ended up to 1.42 s after the heal. The link was the slower
part: it had to reach an origin again, TCP repeats a lost SYN only after a second, and the attempt was given two. Now a link gives an
origin 250 ms to answer, and neither it nor a phone pauses after an attempt that timed out (`500bd41`). The worst of 46 is 0.65 s.

One of twenty random evenings then had a stall end 1.42 s after a silently dead wire came back. The link went on declaring 2% of its rate
for 1.2 s, so nobody asked it for video, and only drained bytes tell it that it is back. It now watches each new path's welcome drain, and tells
its phones when its pace leaps. In one more run of that evening the stall ended after 0.18 s. The hall of 600 never showed the fault.
