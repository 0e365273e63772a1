# F-5: jitter was taken for a slow wire

## How it showed

On wild night 884, with 80 ms of jitter, a link believed 20 Mbit/s of its 240, and there were 489 steady waits.

## Cause

The bound on the bytes in flight went by each path's least smoothed round trip, which under jitter is far too short. The link then measured its own bound.

## Fix

The wire goes by the mean round trip of calm moments, and its estimate does not fall while probes pass ([F-A](f-a-standing-crowd.md)). Wild nights 884 and 347 hold.

**The opposite error is open.** A small link under long jitter misses a silent sag, and blames its paths. Wild night 232 had 12 steady waits, and had about 20 with this mend. With [N-meter-1](n-meter-1-wire-slow-from-the-start.md) it has 0 to 8 on six networks, where it had 2 to 14 before either.

## Cost

That evening is worse.

## Tests

`TestJitterIsNotASlowWire`. `TestASmallLinkUnderJitterSeesItsWireSag` is expected to fail.

## Attacked

An independent review confirmed that wild night 232 had become worse on each of six networks, and [N-meter-1](n-meter-1-wire-slow-from-the-start.md) takes that back. Wild nights 884 and 347 still hold. A later run had 2 to 11 steady waits on each of the four networks of the marked test.

## What was tried for the rest

[N-meter-2](n-meter-2-slow-wire-far-paths.md) judges probes by less of the jitter, and measures a slow wire for four round trips. Wild night 232 went from about 8 steady waits a network to about 1.
With every sag told to its link, it still broke on two networks of four, so not all of that is the meter's.

Two errors are left. A link with about seven viewers, whose paths never rest, has too few probes to see its sag. And bunched acknowledgements can raise a slow wire's estimate by half, which is taken back late.
Discounting bursts by the jitter, smaller rises, and a lower bar for a jam on a wire known to be slow each gave 6 to 13 steady waits on five networks, against 2.

## With trials in place of probes

With [N-meter-10](n-meter-10-sag-under-a-little-loss.md)'s design, wild 232's links overrate their wires for about 1% of the time, in place of 6%. It still has a steady wait or two on some networks, so this stays open.

Wild night 53099 shows the like with only 3 ms of jitter. A link of 5.4 Mbit/s misses a sag of a fifth, and reads a path of 7 Mbit/s at 0.3. Its fans are 0.7 s behind the camera, and have 12 steady waits on four networks, or 2 if the sags are told.
