# H9: an origin's hung disk took it past its memory, stalled replays and stopped live video

## How it showed

With its disk hung, an origin published a cut from six cameras at a third of the speed at which it plays, and three cuts took it past `window_mb` and 1 GB. A link that had asked for over 1,024 saved segments got no more live video.

## Cause

Each seq of each angle waited a second for the disk, and meanwhile the cut kept all its footage in memory, also what had left the window. The loop that reads a link's fetches waited for room among the reads.

## Fix

A cut lets go of each seq as it publishes it, and never holds one back that has left the window. Once a write has taken a second, it holds a seq only until a segment before fans need it (`MayHold`).
So a short stall of the disk is still waited out, which a cut of more than 512 MB needs. A fetch for which there is no room is answered as missing, and the link asks the other origin.

## Cost

A cut of more than 512 MB from the window's edge is refused as not saved if the disk cannot keep up with the cameras. It used to be saved, late and beyond the limit on memory.

## Tests

`TestACutDoesNotWaitLongForADiskThatMakesNoProgress` with no clock, `TestWithAHungDiskACutFromSixCamerasIsPublishedAsFastAsItPlays`, `TestFetchesThatWaitForAHungDiskHoldUpNoLiveVideo`,
and on a real process `TestAnOriginWhoseDiskHangsKeepsWithinItsMemory`.

## Attacked

It held. An independent review ran the test of memory 12 times on one, two and three cores, with peaks of 1,760 to 1,869 MB of 2,048. With 20, 30 and 36 cameras and cuts of 8 s the peak was
1,946 or 1,947 MB. The runtime's limit of 1,984 MB sets that, so the margin does not rest on when garbage happens to be collected.
