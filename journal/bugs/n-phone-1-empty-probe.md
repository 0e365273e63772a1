# N-phone-1: a path that had been wrong once stayed down for good at a segment that ends short

## How it showed

Random use of the phone, with short segments, left a replay hanging after its only link had sent wrong bytes for a moment.

## Cause

A path that was wrong must bring the second part of the segment in hand. That counted only if it added bytes, and in a segment of one part it has none. With no other path the viewing never reached another segment.

## Fix

The probe counts once it has all its slices and passes its check.

## Cost

At such a segment a path proves itself with a signed header alone. Its next wrong part puts it down again.

## Tests

`TestAPathThatWasWrongOnceIsTrustedAgainAtASegmentThatEndsShort`.

## Attacked

An independent review spoiled the bytes or headers of every link for a moment, in 200 replays made of short segments. Each played to its end.
