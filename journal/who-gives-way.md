# Who gives way on a radio

**The problem.** On the full Wi-Fi hall, drills had 18 and 8 steady waits of over 1 s, where v0.5.3 had 2 and 2. `two-rooms` broke promise 5 too.
All figures here are simulated, and judged by the independent referee.

## Who waited, and why

The 18 fullest radios were cut out of two halls, each with its fans. v0.5.3 kept the promise on all of them, and this release broke it on 3. So it was no fault of the drills' host.
56 neighbours of dead radios were cut out of 13 evenings of `two-rooms`, and 13 broke it. Traces of each edge's view, beside the radio's own queue, showed four causes.

| Who waited | Why |
|---|---|
| Phones of 20 to 41 Mbit/s, on a radio that the lowest rung nearly fills | [The equal share](faults-at-one-second.md) cut them off outright, to refill the buffers of fans who had 0.5 to 1.1 s in hand. The share was drawn at the very edge of what promise 5 covers, from an estimate that was 3 to 5% low. |
| Middling phones on an overfull radio, for many seconds | The slack leaves out those who are deferred. With most deferred it read 6 s, which ended the deferral, and then -0.4 s, which began it again. So all who were over the share got part of a stream, and none a whole one. |
| The neighbour's strongest fans, all at once, 2 s after a radio's death | Guests and the dead radios' senders had no window in effect. A guest measures its round trip behind the sender's queue, and late writes count for little. 120 stations took turns, and the sender had 0.26 of the air. |
| Seated fans, as a crowd gathers | A roamer counted as unsettled only if both radios had the same edge. Any other kept its floor and its place in the order. |

## The design

- **A fan whose lowest rung takes more than an equal share is dear.** It is served whenever the others have enough in hand, the cheapest first. Enough is the radio's own wait for one who is barely over the share, and half the live delay at twice the share. That is an order and no switch, so it cannot swing.
- The share allows for the same 8% of error as the floors do.
- **An intruder has 24 ms of air on its way,** whatever its round trip, and its late writes count in full. A guest intrudes whenever it hears the sender.
- **A phone that is playing when it comes, and has no grant there, is unsettled.**

## What each gains

The rules were chosen on these benches, which flatters them. The neighbours are 18 of the 56, with all 13 that had broken.

| Neighbours of dead radios | Broken | Steady waits | Covered wait p99, mean, s |
|---|---|---|---|
| Before | 13 | 43 | 0.96 |
| The order alone, with the dear giving way at half the delay | 10 | 46 | 0.97 |
| And the intruder's window | 7 | 23 | 0.68 |
| And any guest that hears the sender intrudes | 5 | 16 | 0.44 |
| Giving way by degrees, with 3% for error. From here on, 12 of the radios that had broken | 4 | 5 | 0.44 |
| **With 8%** | 2 | 2 | 0.67 |

| The hall's fullest radios | Broken | Covered wait p99, mean, s |
|---|---|---|
| v0.5.3 | 0 of 18 | 0.20 |
| Before | 3 of 18 | 0.28 |
| The order alone | 3 of 18 | 0.34 |
| By degrees, with 3%. From here on, the worst 6, which waited 0.57 s before | 2 of 6 | 0.54 |
| **With 8%** | 0 of 6 | 0.74 |

**The margin has a price.** Where the weak phones may be covered, everybody now shares short stalls in a long run of other traffic. Before, a few waited for seconds and the rest not at all.

| 36 gatherings | Steady waits over 0.5 s | Over 1 s |
|---|---|---|
| Before | 22 | 0 |
| The order and the window | 11 | 3 |
| **And roamers from other edges are unsettled** | 1 | 0 |

## New seeds

| | v0.5.3 | Before | After |
|---|---|---|---|
| The 20 fullest radios of four halls: broken, and covered wait p99 | 1, 0.19 s | 1, 0.22 s | 0, **0.24 s** |
| 40 neighbours of dead radios: broken, and steady waits | | 10, 52 | 0, 0 |
| Their covered wait p99, and that of the struck | | 0.94, 1.61 s | 0.52, 1.56 s |
| One `blind-wifi`: covered wait p99, struck, quality | | 0.115, 0.53 s, 0.916 | 0.119, **0.67 s**, 0.916 |
| `any-wifi`: broken | | 13 of 120 | 7 of 93, on other seeds (93001 to 93093) |

**`two-rooms` still breaks promise 5.** Whole evenings ran before the rule on roamers, on seeds that the benches were cut from. Seed 21 had 3 steady waits in place of 23, and seed 33 had 3. They were phones of 14 to 41 Mbit/s, and were not traced.
Their covered waits were 0.42 and 0.53 s, and the struck waited 1.1 and 1.3 s. Seed 21 had 0.40 and 1.04 s before.
On the bench, the two that are left are weak fans with no place, who are covered as soon as a crowd leaves. The locator tells of that 1 s later.

One neighbour was drilled twice with each build, in turn, on six cores of a busy host. Its covered wait was 0.80 and 1.00 s before, and 0.36 and 0.37 s after, with no steady wait in any.
**The last of those runs broke promise 5:** one radio's phones took the lowest rung for 4 s, long before any fault. That is how long a radio counts as deserted, but it was not traced. The whole hall was neither drilled nor simulated.

## What lost

These were a few lines each, and were not committed.

| | |
|---|---|
| Nobody is dear under one and a half shares | 1 of 18 neighbours broke, and no hall. But strong phones beside eight that are not covered waited 1.24 s, and not 0.57 to 0.77. |
| Nobody is dear among the cheapest who take three quarters of the radio | No different, on 18 runs. |
| The plan gives places first to those within one and a half shares | 5 broken against 4, and 4 against 3. |
| Deferring the unsettled sooner, by the roamers' time | Nothing. That is how we found that most roamers were not unsettled. |
| A floor that falls is held for 10 s while buffers last, and a late path is told an eighth of its solo rate | 7 of 13 random evenings that had broken broke again, against 6 without. On 100 busy radios, 2 against 1. |

## Random evenings

Before these changes, 13 of 120 `any-wifi` evenings broke promise 5 (seeds 91001 to 91120). Twelve breaches were traced.

| Cause | Breaches |
|---|---|
| Low rung: a run of other traffic pulled down the usual time, the phone's solo rate or both, and so its floor | 6 |
| Low rung: the solo rate fell by a third at once | 1 |
| Low rung: one lost packet behind a long queue sent the phone to the backup, which had no grant for it, for a quarter of a second | 2 |
| TCP was slow after a loss, so a strong path seemed weak: one low rung, and one stall | 2 |
| Stall: the whole radio ran dry beside 15 to 19 bursts | 1 |

**The largest kind is not mended.** Holding the floor was the attempt. Nothing above was aimed at the others.
On the 35 hard radios of [the last study](borrowed-airtime.md), the first version of the order broke 10, against 7 before, which one run cannot tell from chance.

**7 of 93 is no better than the 13 of 200 that we had,** and the aim of 8 in 200 is missed. On seed 93043 a phone never follows its radio's handover, and stays at a guest on the lowest rung for 35 s. Why is not known.
