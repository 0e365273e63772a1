# H15: an encoder that was away for 1 s cost 3.7 s, and a phone that had been stopped stayed far behind

## How it showed

Fans stalled for longer than promised at an encoder's restart. A phone that was stopped for 12 s went on playing that far behind the camera.

## Cause

A viewing started some way behind the newest part even if the new take had nothing so old, and waited for a segment that would never come. A phone that woke played what lay in its sockets, so it never
stalled, and without a stall it moved only when 16 s behind.

## Fix

A viewing starts no earlier than the take's oldest seq. A live one moves without a stall once its screen is 2 s further behind the origin's signed front than its aim.
A live seek may be 8 s back, but only until it has caught up. A first limit of 4 s left fans 6.7 s behind for good in `TestNightHole`, whose links are too full for catching up.

## Cost

A viewing that has fallen that far behind now skips, where it used to catch up over a minute.

## Tests

`TestANewTakeIsPlayedFromItsFirstSegment`, `TestAViewingThatCannotCatchUpReturnsToTheCamera`, `TestAViewingThatBeganWithALiveSeekReturnsToTheCameraLikeAnyOther` and `TestAPhoneThatWakesToOldPiecesReturnsToTheCamera` in virtual time. With real processes, `TestAnEncodersRestartStallsFansForAboutThreeSecondsAtMost` and `TestAPhoneThatWasStoppedReturnsToTheCamera`.

## Attacked

An independent review asked whether the limit of 2 s skips pictures that need not be skipped. It played 800 taps in virtual time, with live delays from 0.6 to 6 s, encoders of parts and of whole segments, round trips of 16 and 300 ms,
and links that stopped for up to 1.8 s. Skips, stalls and final delays were the same as with a limit of 14 s, and no viewing skipped unless its links had stopped. That is because a viewing also moves only if it is over a segment behind a tap's start. `TestAnUntroubledLiveViewingSkipsNothing` checks the taps whose links do not stop.
The judge counts picture that was skipped beyond the time stalled as a wait.
