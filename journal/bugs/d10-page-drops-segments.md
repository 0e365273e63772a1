# D10: the page dropped whole segments of a replay

## How it showed

After a change of angle a replay jumped by 2 s. One link was slow to answer over HTTP, so an init segment came 250 ms late.

## Cause

The page passed over parts whose init segment was not there as soon as a later part's was. It could not tell one that was on its way from one that no link has.

## Fix

Parts wait in order. They are passed over only at the moment when every link has failed their init segment, and only if that lets the viewing go on or end.
A replay's queue holds two full buffers, so that it loses nothing while the links are asked. A camera's new take still does not wait for the end of its last.

## Cost

If no link has an init segment, the picture waits until all have said so: up to 2.5 s if they hang.

## Tests

`TestASegmentWaitsForAnInitSegmentThatIsOnItsWay` in `web/player`, and `TestALateInitSegmentCostsAReplayNoSegment` in Chromium.

## Attacked

An independent review read the fix for lost or reordered parts, and found none. The feeder's tests fail with the old feeder.
