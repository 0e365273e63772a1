# N-chance-1 to -3: eight simulations that passed by luck

[Tracks](../tracks.md) changed the size of a subscription, a piece and a status by a few bytes. Eight simulated fault tests then failed, each on one of its networks.

**It is not a regression.** With the new fields left off the wire, all eight pass. Four of their halls were then played on networks that no test uses:

| Evenings that broke promise 5 | `a861d372` | With tracks |
|---|---|---|
| A far link's silent sag, networks 101 to 160 | 5 of 60 | 12 of 60 |
| The same, networks 201 to 400 | 29 of 200 | 25 of 200 |
| A wire that is slow from the start | 0 of 60 | 1 of 60 |
| Fades on a slow wire | 0 of 60 | 0 of 60 |
| The first trial of a weak spare | 0 of 60 | 1 of 60 |
| All | 34 of 440 | 39 of 440 |

The first row alone looked like a regression, which is why the second was run. With the new fields off the wire, the second row is 29 again. The other four halls were not measured.
So the last release broke its promise in the first hall on one evening in eight, and its test of six networks passed by chance. Any change to what a phone or an edge sends throws all such dice again.

| Option | |
|---|---|
| Encode the new fields so that a plain take's messages keep their old sizes | The tests would pass and the product would be no better. That is choosing a seed. |
| Other networks, or wider limits | The same, and weaker. |
| A rule for each failure | Not tried. Each such rule throws the other tests' dice, and the estimators' rules are about to be replaced by one loop on slack. |
| **Leave the tests as they are, and mark them as open bugs** | Chosen. |

**Cost.** While they are marked, these eight guard against nothing. No cause has been traced. A mend should be judged by the rate over hundreds of networks, as above, and not by these tests' turning green.

## The far link's sag, traced

Three fans need a wire that has fallen to 7 Mbit/s, and their fair rung is 2 only with their paths of 400 kbit/s to the other link. The plan hardly uses those, and books the slow wire at 6.0 Mbit/s,
a tenth under its payload. So their base was 1, and [the sixteenth of doubt](n-plan-15-small-full-links.md) on a small link did not make it tight. A lost packet then sent a fan to rung 0.

| A small link's doubt, once its wire has been found slow | Networks 101 to 160 | 201 to 300, held back |
|---|---|---|
| A sixteenth | 12 broke promise 5 | 13 |
| What it books under its payload, up to an eighth | 4 | |
| Twice that, up to a quarter | 1 | |
| **A fifth** (`solver/floor.go`) | | **3**, of which one is a stall |

The jam of a slow wire (5 of 40 networks, then 4) and the fades on one (1 of 40) did not change. Those, the other two halls of N-chance-1, and N-chance-2 and -3 have not been traced.

Since links [serve by the visit](../visits.md), `TestAWireThatIsSlowFromTheStartIsSeenOverFarPaths` and `TestFansOutlastFadesOnASlowWire` hold on their own networks again, and are no longer marked. Nothing was aimed at them, so take that for luck.
