# F-B: a wire that stayed slow was declared fast again

## How it showed

One link of six silently fell from 90 to 3 Mbit/s. Every few seconds the plan booked all 90 again, and fans fell two rungs under their fair one.

## Cause

A link that nothing had kept busy for 2.5 s took its wire to be whole. But it was idle only because the plan and the phones had spared it.

## Fix

An idle wire's estimate rises by half if probes pass ([F-A](f-a-standing-crowd.md)), by an eighth if there are none, and not at all if they wait. A high measurement on a full wire
is no longer taken as the start of a larger rise.

Steps alone took 25 s to bring back a wire that had been dead, which broke the promise in another way. So a burst that passes faster than the estimate raises it at once, and a wire
that was dead, or a link that was short of processor time, is still taken at its word again.

Of eight simulated evenings with a wire of 3 or 1.5 Mbit/s, seven broke the promise. Now none of twelve does.

Where many phones have only weak paths, the fair optimum gives them all of the slow wire. Their paths over it were measured at an equal share, so the plan did not. Now a path that was measured
over a whole wire keeps that rate while the slow wire explains its samples, and loses it only over 20 s of backlog. On 14 such evenings, six of them with true fades as well, that took segments
two rungs under from 26 to 18.

**Still open:** about half of those evenings still have a breach. Ignoring all low samples on a slow wire left hardly any segment two rungs under, but missed the true fades, and fans waited instead.

## Cost

A wire that heals from a deep sag is used in full a few seconds later. On six evenings in which two links of three fell to 3 Mbit/s for 3 to 15 s, quality fell from 0.862 to 0.848.

## Tests

`TestFansStayFairWhileALinksWireStaysSlow`, `TestAPathsShareOfASlowWireIsNotItsRate` and `TestAWireThatHasHealedIsSoonUsedAgain`. `TestWeakPhonesKeepTheirShareOfASlowWire` is expected to fail.

## Attacked

In an independent review, 24 evenings with wires that flap, stop or heal held before and after. Of eight in nearly empty halls, with two wires of three far slower than told, seven broke the promise both before and after, mostly by segments two rungs under.

A later review found that a true fade was [put down to a slow wire that had room](n-plan-5-fade-on-a-slow-wire-with-room.md).

## With trials in place of probes

A slow wire is now paced, and its idle estimate rises by half only if the plan is not booking it ([N-meter-10](n-meter-10-sag-under-a-little-loss.md)). The marked test still fails.
