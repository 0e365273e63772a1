# F-4: a weak path was believed to be fast

## How it showed

On wild night 155 the plan granted 6,800 kbit/s on a path of 1,115. On 61 and 18, where every path is weak, paths were never measured.

## Cause

1. After a fade on a lossy path, the plan heard the old peak for up to 30 s.
2. A path's queue was put down to the wire unless it was longer than the average. Where all are weak, that average is seconds.
3. A path with no signal starts at 20 Mbit/s, and a very weak one is handed many seconds of bytes.

## Fix

The peak is dropped after 1.5 s of samples under half of it. While probes pass ([F-A](f-a-standing-crowd.md)), at most 96 ms of a path's queue is put down to the wire.
Wild night 155 went from 11 steady waits to 2, and 61 from 19 waits and 37 segments two rungs under to no wait and 6 segments.

A very weak path was also handed those bytes again and again. Its phone hung up before there were two samples, and each packet's wait was taken for a repair, so the next connection began with the same guess.
Now a second in which a backlog does not move, while the wire's probes pass, bounds the rate. A wait of over a second is no repair.

**Still open:** the first time, such a path is still handed some seconds of bytes, and the plan counts on it until then. A trial let a new connection hold only four packets more than twice what it had delivered.
On 18 evenings of weak paths it took the steady waits from 53 to 62, and to 49 when repairs in a row were counted as well. That is noise, and it costs every new connection some polls, so it was not kept.
A socket now holds far less of a crawling path ([N-phone-20](n-phone-20-crawling-paths.md)), which took that night from 17 waits to 13. With every true rate given to the link it has 17.
Most of the waits that wild night 5098 still has are in scenes of over twice the nominal size, on paths that are by then measured well.

## Cost

A good path that stops for over a second is taken for a weak one until two samples show otherwise. See also below.

## Tests

`TestThePlanHearsOfAFadeOnALossyPath`, `TestAPathThatPassesNothingIsNotGivenAsMuchAgain` and `TestAHallOfWeakPathsIsNotASlowWire`. `TestVeryWeakPathsAreNotHandedSecondsOfBytes` is expected to fail.

## Attacked

An independent review found a cost. Putting at most 96 ms of a queue down to the wire takes wild night 259 from about 35 segments two rungs under to about 55, on six networks.
That evening was broken already, and is [F-C](f-c-thin-paths.md)'s. Going without that rule on slow wires made wild night 61 ten times worse, so it stays.

A later review stopped good paths for 0.9 to 1.8 s, in six lossy halls of 16 fans. No promise broke, and the estimates that were traced came back within about 3 s. But the plan may grant the lowest rung meanwhile, and
quality over those 50 s was 0.06 to 0.10 lower than before the new sampler.
