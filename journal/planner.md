# The planner

**The problem.** `kestrel-lab plan` solves a moment of a scenario, whose radios are invented. A buyer could not ask it about their own venue file, nor by stand.

**The design.** `kestrel plan` makes a report for each fan and a status for each link, and calls the solver once. So fairness, airtime and the ladder's steps are the product's. A formula was not tried:
the one in the manual (0.9 × rate ÷ viewers) knows nothing of weak phones, which on a radio are most of the cost. Signals are the quantiles of a log-normal at multiples of the golden ratio, so there is no seed, and two runs agree.
A stadium takes 0.06 s, and two million seats 2 s.

**Against the simulator.** Two links, one camera, 60 s, signals drawn at random, the locator's rates 30% off. Each figure is the geometric mean that played, over the planner's.

| Planner | Seeds | Wires | Radios |
|---|---|---|---|
| The arithmetic mean of the grants, on all of each link | 0 to 2 | 0.91 to 0.92 | 0.69 to 0.87 |
| The geometric mean, on nine tenths | 11 to 15 | 1.04 to 1.05 | 0.89 to 1.17 |

The first was wrong twice. It compared two kinds of mean, and it promised the optimum, of which phones play about 0.9. The second's extremes are halls of 20 fans, where the draw of signals decides.
Of the 30 evenings on radios that it called enough, none had a stall over a second. Of five that it called tight one had, and of five with too little room three had.

| Generated evening, 450 seats on 12 links, seeds 1 and 2 | Planner: Mbit/s; Gbit/s | Played |
|---|---|---|
| `edge-night` | 6.4; 2.92 | 6.4 and 6.6; 2.89 and 3.02 |
| `wifi-night` | 2.4; 1.21 | 2.3 and 2.2; 1.17 and 1.16 |
| `busy-wifi` | 1.8; 0.93 | 1.6 and 1.5; 0.84 and 0.80 |

`busy-wifi` has dead radios, fans who flee and unlocated phones, none of which the planner models, and both of its evenings broke a promise or a rule. `TestThePlannerForetellsAnEvening` holds three halls to 15%.

**Not built.** Uneven crowds within a stand, and a radio's neighbours: the venue file says nothing of where a radio hangs.

## The exact rules

[The manual](../docs/planning.md) says what to rely on. These are the cases behind it, as of v0.6.0.

It seats made-up phones, and has the controllers' own solver plan for them, on nine tenths of each link. **It has been held only against the simulator**, whose radios rest on the same assumptions:

| Simulated evenings | The typical bitrate that played, over the planner's |
|---|---|
| Wires, 10 evenings | 1.04 to 1.05 |
| Radios with 0 to 40% of other traffic, and 10 to 110 fans each, 40 evenings | 0.89 to 1.17 |
| Match night with goals, faults and uneven crowds, 6 evenings | 0.84 to 1.03 |

It takes it that fans are spread evenly over a stand's links, that phones' rates are log-normal with two thirds within a factor of 1.65, and that radios do not disturb each other. A crowded corner gets less. [Walk the venue](../docs/walk-test.md) to see what real phones get.
