# N-meter-1: a slow wire that filled little by little was never seen

## How it showed

An independent review of [F-A](f-a-standing-crowd.md) and [F-2](f-2-weak-phones-jam.md) simulated halls in which two wires of three carried a third of what their links
were told, from before the first fan came. 13 of 16 such evenings broke promise 5, with 1,036 steady waits. The bug is older than those mends, but they doubled it:
on the first eight evenings, from 207 waits to 422.

## Cause

A link suspected its wire only when its paths wanted all that it was said to carry. While fans come one by one they never do, and each path is meanwhile measured at its share of the slow wire,
which lowers what they seem to want. The probes waited, but could only forbid a fall. Since F-2 such a link also left all its paths out of its slack, and said that it was idle.

Where the wire was found slow, F-A left bytes in a path's own queue out of the bound on the bytes in flight, if probes passed. But they pass because of that bound, or because a new connection
takes the wire's queue for its usual round trip. So the queue grew back.

## Fix

While probes wait, on more paths than may be lying, it is enough that the paths want half as much again as the wire delivers, by their least round trips. The bound counts queued bytes again.
The 16 evenings now have one wait between them.

One phone in twenty could also make a free wire seem jammed all the time, by resting often and acknowledging late. A path now has one verdict in 125 ms. That is shown on the meter alone, not with a real phone.

Also blaming no path's queue on a slow wire mended these evenings too, but took wild night 61 from about 5 segments two rungs under to about 50, and was left out.

**Not all is cured.** With 0.5% loss, no signal readings and eight arrivals a second, an earlier form of this mend still left 1 to 3 waits, as many as without it.

## Cost

Eight evenings with a standing crowd all hold. Wild night 61 has a few more breaches: about 9, where it had 6.

## Tests

`TestAWireThatIsSlowFromTheStartIsSeen` and `TestAFewPhonesCannotOutvoteTheOthersProbes`.

## Attacked

An independent review broke both halves: [over far paths](n-meter-2-slow-wire-far-paths.md), and [beside phones that rest seldom](n-meter-4-one-phone-outvotes.md).

## Since

Probes, and the tests of their workings, have been replaced by the trials of [N-meter-10](n-meter-10-sag-under-a-little-loss.md).
