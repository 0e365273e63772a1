# D20: whole segments from ffmpeg lost the mark of their key frame

## How it showed

After an origin had cut a whole segment into parts, no frame of it was marked as a key frame. A player that goes by the marks has nowhere to start.

## Cause

ffmpeg says once that frames are not key frames, and makes an exception in the run's `first_sample_flags`. The library does not read that field.

## Fix

`Split` marks every frame that is an IDR picture, so also those that open a segment's later fragments.

## Cost

Such a segment's parts are other bytes than before, so all origins must be upgraded together. An upload that was begun before the upgrade is refused (409) where it
repeats a segment. Replays that were saved in parts keep their bytes, and so their missing marks.

## Tests

`TestASplitSegmentStillOpensWithAFrameThatIsMarkedAsAKeyFrame`.
