# F-5: jitter was taken for a slow wire

## How it showed

On wild night 884, with 80 ms of jitter, a link believed 20 Mbit/s of its 240, and there were 489 steady waits.

## Cause

The bound on the bytes in flight went by each path's least smoothed round trip, which under jitter is far too short. The link then measured its own bound.

## Fix

The wire goes by the mean round trip of calm moments, and its estimate does not fall while probes pass ([F-A](bug-f-a-standing-crowd.md)). Wild nights 884 and 347 hold.

**The opposite error is open.** A small link under long jitter misses a silent sag, and blames its paths. Wild night 232 had 12 steady waits, and had about 20 with this mend. With [N-meter-1](bug-n-meter-1-wire-slow-from-the-start.md) it has 0 to 8 on six networks, where it had 2 to 14 before either.

## Cost

That evening is worse.

## Tests

`TestBugJitterIsNotASlowWire`. `TestBugASmallLinkUnderJitterSeesItsWireSag` is expected to fail.

## Attacked

An independent review confirmed that wild night 232 had become worse on each of six networks, and [N-meter-1](bug-n-meter-1-wire-slow-from-the-start.md) takes that back. Wild nights 884 and 347 still hold. A later run had 2 to 11 steady waits on each of the four networks of the marked test.
