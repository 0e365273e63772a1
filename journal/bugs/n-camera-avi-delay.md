# B-frames in AVI made the sound early

An independent test of video in found it.

**Cause.** AVI has no presentation times, so ffmpeg stamps each picture when the decoder gives it up.

**Mend.** The decoder's delay, which ffprobe tells, is taken off.

`TestReorderedPicturesStayInStepWithNoTimesToShowThemAt`
