# N-check-7: in an ordinary hall, a fan who needs a slow wire falls two rungs under fair

**This is open.**

## How it showed

In a drill of 120 seats on six links, on a machine that kept up, one wire fell silently from 107 to 6 Mbit/s for 28 s. One fan had 1.8 Mbit/s to that link and 1.3 to its only other, so its fair rung was 2.
From 12 s after the fall it played four segments at rung 0. It did not stall, and the other 119 fans stayed within the promise.

With that fault alone, the same hall breaks promise 5b in simulation on each of six networks, by 6 to 9 segments. It did so before the latest mends too, by 7 to 9.

## Cause

Not traced in full. It is close to what is left of [F-B](bug-f-b-wire-stays-slow.md), but needs no unusual hall: only a tenth of the phones have weak paths. The records show two things.

- **The plan gave the fan too little of the slow wire.** Its share there fell from 1,218 kbit/s to 448 and then 218, and its grant to rung 1. The phone went one rung under that.
- **The wire's estimate does not stay down.** 11 s after the fall the link raised what it declared by half, and for 3.5 s the plan booked 11.3 Mbit/s of the 6. The fan's first two low segments then had only 3 and 10 kB from that link.
  In simulation the plan books up to 18 Mbit/s, again and again. That is not the whole cause: on one network the breach came with 5 Mbit/s booked.

## What was tried

No fix. It was found after the last one.

## Cost

None.

## Tests

`TestBugAFanWhoNeedsASlowWireStaysFairInAnOrdinaryHall` plays that hall, and is marked as expected to fail.

## With trials in place of probes

It is still open under [N-meter-10](bug-n-meter-10-sag-under-a-little-loss.md)'s design, with two to eight segments on a network. The trace shows why the estimate is poor at first. In the 0.3 s before so deep a fall is measured, the link writes seconds' worth of the slow wire.
TCP then times out and sends much of it again, so what arrives says little for some seconds. Only a bound on the bytes in flight of a wire that is thought whole would prevent that, and such a bound is what starved fans in [F-A](bug-f-a-standing-crowd.md).
