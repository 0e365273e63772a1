# How far a split is bent for someone else's rung

**The problem.** The optimum pushes every viewer on the edge of a crowded area wholly onto its outer link, up to that
path's ceiling. The first solver did so whenever a gentler move failed. On a full house only 76% of viewers kept two
links, and on a quiet night 14% had a path over three quarters of its ceiling although their paths together had twice
their rate. Those are the phones that would wait longest.

**Options**, from cold. Quality is against the bound, which must be met within 0.995. The three figures are for a full
house, a quiet night, and a full house with six links cut. Rows from the third on give the worst of four seeds.

| Moves allowed for an odd rung | Quality | On two links |
|---|---|---|
| Gentle, then anything (c265485) | 1.0000, 0.9996, 0.9999 | 0.76, 0.88, 0.62 |
| Leave 1/24 on each path and 1/4 of each ceiling (6b2dfdb) | 0.9979, **0.9910**, 0.9950 | 1.00, 1.00, 0.91 |
| Leave 1/24, and 1/8 of the ceiling | 0.9977, **0.9936**, 0.9951 | 1.00, 1.00, 0.91 |
| Leave 1/24, and none of the ceiling | 0.9978, 0.9958, 0.9952 | 1.00, 1.00, 0.91 |
| Leave 1/24 on two paths only, and 1/8 of the ceiling | 0.9987, 0.9953, 0.9972 | 1.00, 0.99, 0.91 |
| **Leave 1/28 on two paths only, and 1/16 of the ceiling** (2613cee) | 0.9989, 0.9968, 0.9976 | 1.00, 1.00, 0.91 |

So there are three efforts. Gentle and firm moves may buy any rung. Only a *fair* rung may empty a path or fill a
ceiling. Whether a rung is fair is known only after straining for it, so the solver strains on trial, sees which links
close all the same, undoes everything, and strains again for those who are owed. The trial takes about a tenth of a solve.

**What failed.** I expected the middle effort to be enough without the trial. In a simulated full house it left 81%
of viewers with a piece on each of two links from cold, and 76% after the hall had filled: the last effort drained the
same viewers anyway. With the trial it was 99% and 98%.

**What is given up.** Keeping a quarter of each ceiling took the quiet night's pressed paths from 14% to 0.1% from cold,
but cost 0.9% of quality and missed the bar. With a sixteenth they are 13% again (under 1% on a full house). If slow viewings on quiet nights
turn out to be phones with one path nearly full, `viewer.limit` is the place to look.

**A trap.** A viewer on a high rung often has its spare share on a link that closes at a lower rung. If its old split is
scaled down for the lower rungs, others take the difference first, and the share shrinks in every plan. So spare
shares are claimed with the lowest rung.

**Evening out.** An eighth of the viewers are looked at in each slot. A starved or pressed path is mended by trading
with viewers who can move the other way, and a link over 70% hands load to a neighbour that is ten points quieter.
In a steady full house under 1% of splits change in a slot.
