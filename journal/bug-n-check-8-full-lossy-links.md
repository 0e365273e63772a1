# N-check-8: on full, lossy links, a fan has a segment two rungs under fair while another link hangs

**This is open.**

## How it showed

In a drill of 72 seats on six links, with 1% loss and a round trip of 40 ms, one link hung for 25 s. A fan who did not use it asked for one segment at rung 1, where its grant and its fair rung were 3.
It did not stall. The drill said that its machine had delayed 2.4% of the packets too long, but that is not needed for the breach: the same evening breaks promise 5b in simulation on 16 of 25 networks,
by one to three segments. Before the latest mends it did so on 17.

## Cause

Not traced in full. In simulation every breach that the judge listed is in those 25 s, and the phone goes two rungs under a sound grant. Most are of two kinds of fan.

- **One good path and one of 300 kbit/s**, as in the drill. There the good path's link had granted 95% of its rate. One part of the segment before came about 0.8 s after its turn, the phone threw 400 kB away,
  and it asked for the next segment with 1 s in hand.
- **Two weak paths, both of which it needs.** That is close to [F-C](bug-f-c-thin-paths.md), on links of 50 Mbit/s.

## What was tried

No fix. It was found after the last one.

## Cost

None.

## Tests

`TestBugFansStayFairOnFullLossyLinksWhileAnotherHangs` plays that evening, and is marked as expected to fail.
