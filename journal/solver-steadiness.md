# Steady plans: wobble, climbing and the odd rung

The figures are from a simulated Kestrel Hall (`internal/core/solver/hall_test.go`), whose phones hold what they are granted.

**The odd rung** must rotate, also across a change of leader, who has nothing but the last plan. Credit for time spent
low would be lost at each takeover, so turns follow from the slot number: viewers sit on a wheel that turns once in ten
minutes, and give the odd rung up as they pass its front. Seats by a hash of the viewer were dropped on paper: among
ten viewers the random gaps alone would put their means about 8% apart. Seats are by rank among the viewers of one
link, so they are evenly spaced.

With a turn of five minutes: over ten minutes, in 220 groups of equals, the best mean bitrate was at most 3.6% over the worst (0.6% in the median
group), for 0.39 switches a viewer-minute. When 1% of viewers leave, 2.0 to 2.2% of the rest change rung, and when 1%
come, 1.4 to 1.5% (eight seeds). That is near the least possible: a leaver frees about two steps of the ladder.

On the running system that left a full house at 0.97 switches a minute, against a bar of 1, so the turn was doubled.
Equals still come within 10% of each other in ten minutes (`TestOddRungRotates`).

The cost of slow turns: where booking leaves an area just short of a rung, the same few viewers stay under it for tens
of seconds.

**Wobble.** A plan may never exceed a reading, so following readings down is forced, and the only choice is when to
follow them up. The solver plans on their underside. It believes a rise of over a twelfth at once, a smaller one after
3 s without a fall, and otherwise creeps up by 0.02% a slot. With every capacity and ceiling redrawn within 3% in each
slot, switches stayed at 0.39 to 0.42 a minute, and 2% of splits changed in a slot. It costs 2.2% of quality against the
mean reading, so links and phones should report flat figures when nothing is wrong.

**Climbing.** A playing viewer gains one rung a plan, and a link takes climbers for about a sixth of its capacity in
each. After an outage a full house was back at the optimum in 4 plans, and a quiet night in 7. A report that holds no
grant marks an outage only if the viewer has had a higher grant for five plans: sooner than that, the grant may be on its
way. Newcomers are not paced for their first 3 s, since their first reports may lack paths that are still connecting.

**How much of a link to book** is the link's choice, but the plan alone shows its price. A full house, three seeds,
against the optimum on the whole payload:

| Booked | At the fair rung | Quality |
|---|---|---|
| 99% | 1.000 | 0.990 |
| 97% | 0.998 to 1.000 | 0.973 |
| 95% | 0.991 to 1.000 | 0.954 |
| 93% | 0.963 to 1.000 | 0.931 to 0.937 |
| 90% | 0.922 to 0.964 | 0.898 to 0.904 |
