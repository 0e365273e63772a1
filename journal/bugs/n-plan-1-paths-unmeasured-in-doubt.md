# N-plan-1: a link that doubted its wire measured no path, and so never stopped doubting

## How it showed

42 fans with paths of 0.2 to 12 Mbit/s, on wires of 200 with a little loss, and no fault. One link took its wire for 60 Mbit/s all evening, and most of its paths for 20.
There were 94 steady waits, and 235 segments two rungs under fair.

## Cause

A low sample was not believed while the wire was crowded or slow, unless the path had a long queue of its own. BBR keeps such a queue short. So the paths stayed at the
first guess, the link counted their unsent bytes as bytes on its wire, and the bound on those bytes was then all that it measured.

## Fix

Low samples are believed while the wire's probes pass, as the slack already supposed.

## Cost

On a wire that is truly slow, paths are more often measured at their share of it ([F-B](f-b-wire-stays-slow.md)).

## Tests

`TestWeakPathsAreMeasuredWhileTheWireIsInDoubt`.
