# N-meter-5: under long jitter a strong path delivers only a few Mbit/s

## How it showed

Ten simulated fans have paths of 28 Mbit/s to an idle link. With 60 to 96 ms of jitter on a round trip of 2 to 20 ms, they sit two rungs under their fair one.
It came to light in the slowest taps of `TestJitterFarOverTheLeastRoundTripIsNotTakenForASlowWire`, where the wire's estimate is right.

## Cause

Acknowledgements come in bunches. A socket holds only 16 ms of unsent bytes, so it runs dry in each, and BBR takes what it is given for the path's rate. The link then feeds it by that lower rate.
BBR's own window goes by the least round trip and at most 100 ms of bunching, which is probably the rest. That was not confirmed, and none of this was drilled.

## Fix

A socket is left unsent bytes for two thirds of its path's jitter as well, and bytes are overdue only after that jitter (`meter/jitter.go`). The hard part is to tell jitter from a weak path's own queue, which more bytes would lengthen.
The amount is taken from the calmest round trip, or from the median of the wire's last nine handshakes, which no video holds up. It counts only if this handshake or that median was late.

Five halls, with 60 to 120 ms of jitter, on three networks each: segments two rungs under fair went from 338 to 16, and quality from 0.55 to 0.76.

| Also tried | Result |
|---|---|
| The usual round trip as the measure | It holds the path's own queue. Twelve fans who lost their main path had 103 long stalls in 30 runs, against none. |
| The calmest round trip alone | About 20 segments, but a path of 1.4 Mbit/s with no jitter read up to 2.0. |
| Timing the first answer after a rest | A path at its limit hardly ever rests: about 200 segments. |
| Restarting BBR less often, or more | Nothing beyond the noise. |

**Still open:** all that is left is in the hall with 0.5% loss. The socket is full there, and BBR's window, which goes by the least round trip, is the limit. None of this was drilled.

## Cost

Under jitter a tap can find up to 128 ms more of the last viewing in its way, and a path that fades is left with as much more. Phones that delay their handshakes can have a link allow for jitter on others' paths, as far as those paths' own round trips bear it out.

## Tests

`TestSocketsDoNotRunDryUnderLongJitter`. `TestStrongPathsAreUsedInFullUnderLongJitter` is expected to fail.
