# T26-1, T26-2: a camera by HTTP or TCP was taken for a recording

A tester found both. A recording is paced, and a gap in its stamps is a jump. And ffmpeg stamps multipart JPEG by count, at 25 a second.

| Camera | Error of its dates before | After |
|---|---|---|
| By SRT, for comparison | 0.2 s | 0.23 s |
| MPEG-TS by HTTP | 0.34 s | 0.20 s |
| The same, after a gap of 3 s | -2.7 s, and no hole | 0.20 s, and a hole |
| FLV from a relay that begins with 3 s in store | 2.6 s | 0.13 s |
| JPEG at 30 a second, after 30 s | 5.2 s | 0.17 s |
| JPEG at 10 a second, after 20 s | -8.1 s | 0.31 s |

Each is one run, on loopback.

| Option | |
|---|---|
| A setting for the source's kind | The default would still be wrong for one of them. |
| Ask the server for the length first | That uses up a URL that can be fetched once, and TCP has none. |
| Go by what the source does | Built. |

A stream of bytes is read ahead for a second, and is a recording if it ends or gives 32 MB. Whatever ffmpeg opens itself is one if it states a length, or is a playlist. Any other is live until it is 12 s ahead of the clock.
The price is that second at the start, which is caught up, and that a recording which passes for live plays its first 12 s or more too fast.

Counted pictures are stamped within 0.1 s of their arrival. What piles up while ffmpeg starts is squeezed: 0.5 s of JPEG at 10 a second. Bare H.264, HEVC or JPEG by HTTP keeps its count, since nothing else would show it to be a file.
Live HLS and DASH are still paced, and so dated late by as much as their playlist is behind.

`TestBugALiveCameraByHTTPIsHeldAgainstTheClock`, `TestBugAJPEGCameraPlaysAtItsOwnSpeed`, `TestCountedPicturesKeepToTheClock`, `TestARecordingByHTTPIsPaced`.
