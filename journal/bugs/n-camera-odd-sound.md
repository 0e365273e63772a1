# Sound of 12 channels cost a camera its picture

An independent test of video in found it.

**Cause.** One ffmpeg decodes both tracks, and only publishing foresaw that it could not mix these.

**Mend.** An ffmpeg that fails before any sound starts again with the first two channels, and then with none. A clip is refused instead of the last. That costs one or two starts of ffmpeg.

`TestOddSoundCostsNoPicture`
