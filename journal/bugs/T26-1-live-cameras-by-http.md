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

MPEG-TS or FLV is a recording if its server states a length. Any other stream of bytes is read ahead for a second, and is a recording if it ends or gives 32 MB. Whatever ffmpeg opens itself is one if it states a length, or is a playlist. Any other is live until it is 12 s ahead of the clock.
The price is that second at the start, which is caught up, and that a recording which passes for live plays its first 12 s or more too fast.

Counted pictures get the rate at which they really come. Bare H.264, HEVC or JPEG by HTTP keeps its count, since nothing else would show it to be a file.
Live HLS and DASH are still paced, and so dated late by as much as their playlist is behind.

`TestALiveCameraByHTTPIsHeldAgainstTheClock`, `TestAJPEGCameraPlaysAtItsOwnSpeed`, `TestCountedPicturesKeepToTheClock`, `TestARecordingByHTTPIsPaced`.

## What the first mend broke

A tester found both. The table's last two rows are of that mend.

- **T28-2.** It did not ask for the length, so a recording on a slow wire passed for live. It then got a live source's large pipes, its sound ran over a minute ahead, and what overflowed left it up to 2.8 s early. `TestALightRecordingOnASlowWireStaysInStep`
- **T28-3.** It stamped counted pictures within 0.1 s of their arrival, which dropped those that came in bunches or after a stall. In return, the first seconds of a camera that does not send 25 a second can now be dated up to about 0.6 s off.
  A reviewer found the stamps further off in the unit test: at 60 a second by 0.41 s with jitter, 3.4 s in bunches and 4.3 s after a store. What that does to capture times was not measured. **Open:** `TestCountedPicturesKeepToTheClockFromTheFirst`

## T28-6: fragmented MP4 and playlists

A tester found it. ffmpeg gives a live fragmented MP4 the length of its first fragments, which a short clip could have too. So an MP4 of unknown size becomes live once a picture lies beyond that length.
To take every MP4 of unknown size for live would rush ordinary clips. Now only a fragmented recording of unknown size rushes its start.

| Fragments | Error of the dates after a gap of 3 s, before | After |
|---|---|---|
| 0.1 s | -2.8 s | 0.20 s |
| 1 s | -2.6 s | 0.24 s |
| 2 s | -2.7 s | 0.36 and 0.58 s |

In a run whose encoder was short of processor time, the last two were 1.8 and 4.4 s late. `TestACameraInFragmentedMP4IsTakenForLive`, `TestAnMP4ThatStatesItsLengthOrItsSizeIsNeverLive`

Two things stayed open until v0.5.3.

- With long fragments, sound was lost after a gap and in the first fragment. Sound that has [the pictures' gap](n-camera-gap-after-a-backlog.md) is now believed, and a fetched MP4's first sound is waited for. `TestALongFragmentAfterAGapKeepsItsSound`, `TestALongFirstFragmentKeepsItsSound`
- A gap in HLS took no time. [The playlist now tells a gap from a jump](../camera-playlists.md). `TestAGapInALivePlaylistTakesItsTime`
