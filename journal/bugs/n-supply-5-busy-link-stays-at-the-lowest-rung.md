# N-supply-5: a link that is usually busy stayed at the lowest rung after an overload

## How it showed

In an independent review of [F-O](f-o-overload.md)'s mends, a link whose ticks all ran on time, and took 30% of its time at the lowest rung, did not serve a higher one again after an overload.

## Cause

It went back only once its ticks took under a quarter of its time. The lowest rung takes about half of what a full house does, so a link that a full house keeps over half busy never got there.

## Fix

With a plan in force, it goes back after two slots that ran on time and were under half busy. If it has cut its places, the plan must also have left an eighth of them empty, with nobody waiting.

In the simulation, 60 fans on two links had four rungs, and the links kept the same share of a core from 6 s to the end. These are means from 30 s to 70 s, on two network seeds. Nobody stalled in any of these runs.

| Cores of each link | Granted rung before | After |
|---|---|---|
| 0.02 | 0 | 0 |
| 0.03 | 0 | 0.32 |
| 0.04 | 0 | 1.05 |
| 0.05 | 2.45 | 2.45 |

That left a link whose fans take 45% of its time at the lowest rung with 10 of its 12 back after 5 s, since beyond a third of its time its places rose by only 3% a slot. They now rise by an eighth
while it is under half busy, which is the same bound as for the higher rungs. It goes back to those in the slot in which it finds that nobody waits, and then offers half as much again as is granted.

A machine that wakes a link late kept it at the lowest rung too: [N-supply-8](n-supply-8-late-machine-stays-at-the-lowest-rung.md).

## Cost

None was seen. Drills of 750 seats on 0.48 and on 0.7 cores, one each before and after, stalled alike.

## Tests

`TestALinkThatIsUsuallyBusyRecoversFromAnOverload` and `TestALinkThatIsUsuallyNearlyFullLetsAllInWithinFiveSeconds`.

## Attacked

An independent review read the change, and found no fault. The second test fails without the rise by an eighth.
