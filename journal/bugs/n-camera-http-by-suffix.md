# MPEG-TS by HTTP was known only by its suffix

An independent test of live cameras found it. At another URL, sound that began late never came.

**Cause.** The URL chose the reader.

**Mend.** The first bytes do. A stream of no length is passed to ffmpeg through a pipe, so bare video gets its measured rate, and a live container's colour tags are read. A playlist, or another recording with a length, is asked for once more.

`TestTracksAreFollowedWhateverAURLEndsIn`, `TestBareVideoByHTTPPlaysAtItsOwnSpeed`
