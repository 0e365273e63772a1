# T19-1: a track that dropped frames to catch up left sound out of step for good

A tester's camera had true stamps, and sent its pictures 0.5 s after its sound. After 16 s it dropped those 0.5 s and was prompt.
Sound was 480 to 499 ms late from then on. With the sound 0.3 s behind and catching up, it was 288 to 298 ms early.

## Cause

The timeline held that a frame can be late but never early, and took an early one for a jump of its track's stamps. But "early" is measured against the track's own last 10 s,
and a track that has always been late can be earlier than that.

## The two cases cannot be told apart

A track that lags by 0.5 s and drops as much delivers the same stamps at the same instants as one whose stamps alone jump by 0.5 s. Only what was filmed differs.

| Rule | |
|---|---|
| Always a jump | As it was. Wrong for a camera that does nothing wrong. |
| Always a drop | Undoes the mends for [a step in one track alone](../camera-sources.md#when-only-the-sound-jumps). Not built. |
| A drop if it brings the tracks nearer to each other: a step of under twice the track's lag | Built. |

A drop is the likelier there. It needs only a busy encoder, and its size follows from the lag. A jump needs a fault in one track's clock, and has no reason to fall on the lagging track,
ahead, and within that size. Its one known cause, RTSP's reports, is dealt with before the timeline.

The lag is that between each track's promptest frames, and not the mean, because MPEG-TS gathers sound in packets of up to 0.35 s. If the other track later steps by as much, both have jumped, and the stamps are followed again.

| The tester's cameras | Before | After |
|---|---|---|
| Pictures catch up, by RTSP and SRT | 480 to 499 ms | 4 and -4 ms |
| Sound catches up, by RTMP and RTSP | -288 to -298 ms | 16 ms |
| Both are 1 s late, and only pictures are dropped | 1 s, for a second | 16 ms |

## A wrong guess

That the waiting sound would always show a jump of both tracks. In 6 of the 200 random sources the sound's step had just been placed, and the pictures' then passed for a drop. So sound that has stepped alone rules a drop out.

## Tests

`TestATrackThatDropsFramesToCatchUpStaysInStep` and `TestAJumpThatReachesTheLaggingTrackFirstEndsInStep`. The other case is open: `TestALaggingTrackWhoseStampsAloneJumpByItsLagStaysInStep`.
