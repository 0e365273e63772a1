# F-4: a weak path was believed to be fast

## How it showed

On wild night 155 the plan granted 6,800 kbit/s on a path of 1,115. On 61 and 18, where every path is weak, paths were never measured.

## Cause

1. After a fade on a lossy path, the plan heard the old peak for up to 30 s.
2. A path's queue was put down to the wire unless it was longer than the average. Where all are weak, that average is seconds.
3. A path with no signal starts at 20 Mbit/s, and a very weak one is handed many seconds of bytes.

## Fix

The peak is dropped after 1.5 s of samples under half of it. While probes pass ([F-A](bug-f-a-standing-crowd.md)), at most 96 ms of a path's queue is put down to the wire.
Wild night 155 went from 11 steady waits to 2, and 61 from 19 waits and 37 segments two rungs under to no wait and 6 segments.

**The third cause is open.** A lower first guess would slow every tap on a good path.

## Cost

See below.

## Tests

`TestBugThePlanHearsOfAFadeOnALossyPath` and `TestBugAHallOfWeakPathsIsNotASlowWire`. `TestBugVeryWeakPathsAreNotHandedSecondsOfBytes` is expected to fail.

## Attacked

An independent review found a cost. Putting at most 96 ms of a queue down to the wire takes wild night 259 from about 35 segments two rungs under to about 55, on six networks.
That evening was broken already, and is [F-C](bug-f-c-thin-paths.md)'s. Going without that rule on slow wires made wild night 61 ten times worse, so it stays.
