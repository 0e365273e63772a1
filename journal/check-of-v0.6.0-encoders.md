# The check of encoders for v0.6.0

Pass-through, RTSP, WHIP, side tracks and the standby were tried on real processes, by someone who had not written them. The senders were ffmpeg, Chromium and a scripted RTSP camera. No hardware encoder, OBS or GPU was tried, and no crowd of fans.

## What broke

| Find | Cause | Mended by |
|---|---|---|
| H.263, Theora, raw video, Vorbis and AMR no longer played by RTSP | The library cannot unpack them | A relay, below |
| A camera that demands a digest with `qop`, or names a new nonce before PLAY, was refused | The library signs with neither. The old test of `qop` had not been ported. | Signing with the library that HTTP cameras use |
| A camera was refused for a bad `o=` line, a `mid` with a hyphen or an `m=data` track, and lost sound that is marked `sendonly` | The library checked all of its SDP | Reading only the four lines that matter, and giving the library a plain SDP |
| A camera whose lines end with LF alone was never heard | The library wants CRLF | A reader that adds it |
| After a blackout or a lift, a feed's two encoders began up to four takes, and fans could lose 2 s more | Fans get the next take only once its first segment is whole, up to 4.7 s later. Both encoders took that for a failure. | Waiting 5 s for it. If the sender dies within those, fans wait them out. |
| An encoder with open GOPs was told to set the interval that it had | | The message names closed GOPs |
| Lanes panicked for a client with no ladder | Only tests make one, since every command reads a checked venue file | It sends all tracks together |

Of 18 forms of a fetched camera, `a861d372` played all. Five were off the air after the port, with `qop` and AMR already mended. Now all play.

### The relay

Five unpackers of our own would have been as long, and would still have lacked H.261, DV and the rest. Letting ffmpeg open the camera would have mended only those that are fetched. So a session with an unknown codec is served to ffmpeg by RTSP on loopback. Its RTP times are the stamps that `depacket` has worked out, so steps of the camera's clock and capture times are handled as for any other.

The first try lost the sound in some runs. ffmpeg takes the first track's stamp as the mark for a wrap in all, so a track with a slower clock was put 25 hours ahead. `-correct_ts_overflow 0` stops that.

## What held

| Promise | Tried |
|---|---|
| A standby's cut is whole | Eight halls on four cores at once. With the main encoder paused, or killed while either origin was paused or one was dead, the standby took over within 0.9 s and no cut lacked footage. |
| Nothing that was withdrawn or blacked out comes back with a standby | The main encoder killed during a blackout, just after a lift, and just after a withdrawal |
| Pass-through plays and is cut | B-frames at 29.97 and 50, SRT with RTMP and RTSP as one ladder, a single rendition, a stream that is killed and returns, and an encoder that returns with other sizes |
| Key frames that do not line up get a message | Intervals of 45 and 60, and streams that start apart |
| WHIP asks for the key and calls no server | No key, an empty one and another feed's get 401. With Chromium on the air, the encoder had sockets only to the origins and on its own ports. |
| Three sounds and CEA-608 reach the page and stock HLS | Transcoded and passed through, by each sound's pitch. Stock HLS also in a replay. Markup in a caption stays text. |
| Metrics | Each track's bytes, the pictures and the sound's peak |

With intervals that differ and B-frames, a higher picture that is cut at 2 s can end with a frame that belongs after the next key frame. That needs an encoder that the log already warns of, and was left.

## The tests that changed

| Was | Now |
|---|---|
| `TestADigestCoversTheCamerasOwnAddress` | Ported without its case of `qop`, which is back |
| `TestAllElsePassesAsItIs` | Only its size limit was kept. Its bodies, packets and LF are back in `TestAllButTheEndsOfAHeadersLinesPassesAsItIs`. |
| `TestRTPInfoNamesTracksAsFfmpegKnowsThem` | The renaming is gone. The fetched camera's test checks the stamps that RTP-Info gives. |
| `TestAModeMayBeInCapitalsOrQuotes`, `TestACameraIsAnsweredWithAModeThatItKnows` | One test, as strict |
| `TestACameraThatOffersUDPIsAskedForTCP`, `FuzzPass` | Ported, the second as `FuzzServe` and `FuzzPackets` |
| `TestAStepOfTheClockReachesAllTracksAtOnce`, `TestATrackThatStopsReporting…`, `TestOnlyAReportAfterATrackHasBegunRelatesItLate` | In `depacket`, with the same steps and limits |
| `TestTheDialToFFmpegIsNotTakenByAChildsCopyOfTheListener` | Gone with that dial |
| The tests of an SDP's centre, RTMP's chunks, `Split` and time codes | The same cases, by the new calls |
