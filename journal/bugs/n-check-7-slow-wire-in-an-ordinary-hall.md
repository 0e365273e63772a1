# N-check-7: in an ordinary hall, a fan who needs a slow wire falls two rungs under fair

**This is open.**

## How it showed

In a drill of 120 seats on six links, on a machine that kept up, one wire fell silently from 107 to 6 Mbit/s for 28 s. One fan had 1.8 Mbit/s to that link and 1.3 to its only other, so its fair rung was 2.
From 12 s after the fall it played four segments at rung 0. It did not stall, and the other 119 fans stayed within the promise.

With that fault alone, the same hall breaks promise 5b in simulation on each of six networks, by 6 to 9 segments. It did so before the latest mends too, by 7 to 9.

## Cause

Two things go wrong in the seconds after the fall. The fan pays for them 10 s later, when the promise holds again.

- **The wire is overrated, for up to 12 s.** The first measurement is partly of the time before the fall, so the first trial writes several times what the wire carries, and shows no relief. Up to 2 MB are then in flight.
  TCP times out and sends much of it again, so the next trial shows none either, and the estimate is doubled, to between 20 and 35 Mbit/s of the 6.
- **The fan's path is blamed.** Its estimate falls from 1,680 kbit/s to between 57 and 120. The plan and the phone then give it so little that it is found again only step by step, and on some networks not within 15 s.
  With the other path's 1,200 kbit/s the grant is rung 1 at most, and the phone goes one under that.

## What was tried

Each of these was built, and played on 12 networks.

| Change | Broken | Segments two rungs under |
|---|---|---|
| None | 9 | 44 |
| A trial in which far less arrives than was written begins again at that rate | 9 | 39 |
| The doubling starts from what was lately delivered | 9 | 38 |
| The plan hears of a trial's rate at once, if that is under half of the estimate | 9 | 43 |
| A path's silence is not held against it while a slow wire is unproven | 7 | 46 |
| When a trial finds the wire slow, each path gets back the rate that it had before the fall | 6 | 35 |
| That at every such trial, and not only the first | 5 | 31 |
| The last, the first three, and [N-plan-14](n-plan-14-after-a-blackout.md)'s attempt | 4 | 26 |

None is a cure, and all were taken out. Giving the rates back did best alone. On 55 other halls with a sag it took the segments from 18 to 10, but the steady waits from 16 to 22.

## Cost

None.

## Tests

`TestAFanWhoNeedsASlowWireStaysFairInAnOrdinaryHall` plays that hall, and is marked as expected to fail.

## With trials in place of probes

It is still open under [N-meter-10](n-meter-10-sag-under-a-little-loss.md)'s design, with two to eight segments on a network. The trace shows why the estimate is poor at first. In the 0.3 s before so deep a fall is measured, the link writes seconds' worth of the slow wire.
TCP then times out and sends much of it again, so what arrives says little for some seconds. Only a bound on the bytes in flight of a wire that is thought whole would prevent that, and such a bound is what starved fans in [F-A](f-a-standing-crowd.md).

## `long-faults` is this bug, at least in simulation

Three of twelve simulated `long-faults` evenings broke promise 5. In each, a fan with two weak paths asked for rung 0 where 2 was fair, beside the wire that had fallen to 6 Mbit/s. Seed 845678, whose drill had 44 such segments, holds in simulation, and its drill was not repeated.
Its examples came 25 s after other faults and just before a change of leader, so that drill may have had a second cause.

The traces show the path rated at 25 to 200 kbit/s in the collapse, and again whenever the wire's estimate rises too far and its queue grows. `explains` does not help then, since a wire that is overrated seems to have room.

| On the marked hall, ten networks | Broken | Segments two rungs under | Steady waits |
|---|---|---|---|
| Before | 9 | 35 | 0 |
| A new connection keeps `known` | 9 | 40 | 0 |
| That, and neither samples nor silence count while most paths wait | 4 | 27 | 0 |
| In such a jam, no path is rated under what it had before | 2 | 9 | 2 |
| It gets that rate back when the jam ends | 8 | 25 | 1 |
| That, and the plan hears the old rate meanwhile | 3 | 6 | 0 |
| That, up to a quarter of the wire | 2 | 4 | 0 |
| **That, only for paths that were slower than the wire still is** (`meter/jam.go`) | 4 | 13 | 0 |

The two rows before the last failed `TestAPathThatFadedLongAgoDoesNotUnsettleAPhone`. There every path of a link really fades, the wire is taken for slow, and dead paths were given their old rates. On ten networks the quarter doubled the wait, from 0.15 to 0.31 s. The last row gives 0.18 s.

What is left is the wire's estimate. It stays a fifth to a half too high for up to 12 s while round trips grow past a second, which a trial should see.

The last row is in the tree, with [N-meter-19](n-meter-19-standing-queue.md)'s mends. A jammed wire that is written to above its estimate is also tried after one measurement, since its busy spells are too short for two.
`TestAWeakPathOutlastsTheJamOfASlowWire` holds the gain. The hall now breaks on about one network in twenty, and not nine in ten.
