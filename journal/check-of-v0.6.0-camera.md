# A check of v0.6.0: cameras, encoders and origins

Someone who wrote none of it tried [whole pictures, sound alone](../docs/video-in.md) and [short parts](short-parts.md) on real processes, over loopback and on three cores.
Each picture was a bar code of when it was filmed, so what a stock player got tells its camera, its time and its sound's offset.

## What broke

| Fault | Seen | Mend |
|---|---|---|
| GStreamer 1.22 stamps a PES for each NAL unit if it is fed units, and each went to the decoder as a picture | 120 pictures of three slices decoded as 360. HEVC lost its first 20 of 60. | A PES that begins no picture leaves the stream to ffmpeg's parser. |
| A muxer that first splits a large picture in midstream | A scripted stream lost that picture's end. | A picture that is longer than any so far waits for the next. |
| A picture that starts over 2 s after its sound, by RTMP or WHIP | A take of sound alone went on the air meanwhile. | FLV's metadata and WHIP's offer count as listing a picture. |
| A short origin rested before it answered as a witness | See below. | It answers those calls at once. |

Drains and their undoing, with three controllers and two origins on five addresses. One controller was dead, and both origins ran for 10 ms in 400, or 5 ms in 155:

| Build | Not confirmed |
|---|---|
| Before polls rested | 1 of 32 |
| With the rest | 14 of 32, and the status could not show drains |
| With no rest for witnesses | 0 of 24 |

No test in the suite holds that last mend, since none can make an origin short at will. What it costs a short origin's fans is not measured.

## What held

| Promise | Tried |
|---|---|
| A feed's own delay | 0.3 s passed through and 0.4 s transcoded, while one origin was killed, the other hung for 3 s, and a standby took over. Fans lost no picture. Capture times were within 0.05 s, and sound within 0.03 s. A cut across the takeover repeats 0.2 s. |
| A change of that delay | A reload warns that it needs a restart. A cut across the restart has a further angle, and says why. |
| AAC at 0.3 s | A tenth of its frames lost, 0.5 s of pictures lost, an outage and a reconnection. The cut across them was in step. |
| Five rungs up to 1080p, transcoded at 0.3 s | 38 s with no gap. |
| Sound alone | It was cut, was an angle, led a cut of cameras, and was downloaded. |
| Top rungs that an origin has let go | An origin with a wiped disk copied such a cut, and alone served its top rung whole. |
| A stopping encoder | At 2.6 Mbit/s it sent all that it held in 16 s, and the cut became whole. At 1.2 it stopped after 20 s and logged five seqs, and `thin_ms` said 8,000. |
| A camera's signal | The status and the console showed it, for sound alone too. |
| Other MPEG-TS | GStreamer's whole pictures, at a constant rate too, and stated lengths decoded as their packets do. With 3% of datagrams lost, up to 3 pictures in 115 fewer came than by ffmpeg's parser. |
| Drains | Confirmed in under 0.1 s with a controller or an origin hung. |

All 32 scripts of earlier faults in sources and feeds pass. Not tried: rewinding, a phone on short parts, pictures that are coded as fields, and any camera's hardware.

## Changed tests

- `TestWhatHoldsASlowCamerasPicturesBackIsAllowedFor` expects less lag, rightly. Pictures that a stopped stream really holds were counted, and equal what is allowed for: none of progressive MPEG-TS (4 before) or FLV, 1 if either is interlaced, and 3 of MPEG-4. Matroska's was not confirmed in that way.
- The others follow new types, or check more. None was weakened.
- `TestAFileLoopsAndAReplayOfItStartsAtZero` fails when its encoder is starved, and no more often than before. Four at once on three cores passed 16 of 16 on either build, for the same processor time. Twelve at once passed 3 of 12 before, and 2 of 12 now.
- `TestSoundAloneGivesWayToAPicture` now sends no metadata, and a second test sends it.
