# N-phone-40: slow motion threw away segments that would have come in time

## How it showed

In an independent review of [N-meter-6](n-meter-6-lost-link-skips.md), in virtual time. At half speed, on a path too slow for full speed, a fan threw away 33 kB and stalled for 0.58 s. Without that fix it did not stall.

## Cause

`forestall` reckoned when each part would be needed as if it played at full speed.

## Fix

It reckons at the viewing's speed. Nothing changes at full speed.

## Cost

Some of the needless new beginnings had helped by chance. Over 144 slow-motion seeks on slow, fading and lying paths, wasted bytes fell from 1.10 to 0.62 MB and the mean rung rose or stayed,
but all waits together rose from 116 to 119 s. With no `forestall` they are 127 s.

## Tests

`TestSlowMotionBeginsNoSegmentAgainThatWouldComeInTime` fails without the fix. The shared vectors do not tell the TypeScript twin of this fix from its absence.

## Attacked

An independent review read the change and its twin, and found no fault.
