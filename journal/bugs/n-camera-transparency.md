# A transparent logo became a white screen

An independent test of video in found it.

**Cause.** The alpha plane was dropped.

**Mend.** If the first picture has one, or WebM says so, ffmpeg starts again and lays it on black. Alpha is taken to be straight, so the edges of a premultiplied graphic come out darker.

`TestWhatIsTransparentComesOutBlack`
