# D15: a camera whose sound stopped was dated half a second late

## How it showed

After its microphone had failed, a camera's dates moved 0.53 s, so its angle showed another instant than the rest.

## Cause

A part waits up to half a second for its sound, and was dated by when it was let go.

## Fix

It is dated by its pictures: the frames that have come after it are taken off the time.

## Cost

None.

## Tests

`TestAPartThatWaitedForItsSoundIsDatedByItsPictures`, and with ffmpeg `TestACameraWhoseSoundStopsIsStillDatedRightly`.
