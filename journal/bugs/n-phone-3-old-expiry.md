# N-phone-3: a stolen link stopped every tap on a replay that had once expired

## How it showed

An origin that crashes may forget that a replay expired, and hold it again. A liar that had kept the proof of the expiry then ended each viewing before its first picture, beside an honest link.

## Cause

The phone took every removal to be final. Only a withdrawal is.

## Fix

This has since been replaced by [a time in each statement](n-phone-10-old-footage-goes-on.md), which has none of its cost.

A replay's expiry is kept beside its statement, and ends only a viewing that has had nothing to play for 2 s.

## Cost

A fan whose replay expires waits 2 s before it ends. A stolen link can go on serving an expired replay, and can still end one that has come back if its viewing stalls for that long.

## Tests

`TestAnOldExpiryEndsNoReplayThatStillPlays` and `TestAReplayThatHasExpiredEnds`.

## Attacked

An independent review read it and found no way round. Serving an expired replay was [N-phone-9](n-phone-9-expired-replay-served.md), since mended.
