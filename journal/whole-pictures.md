# Whole pictures

A trace put 115 ms between a camera's picture and its decoded one, where MediaMTX needs 25 for the whole way. And the aim stood that every source becomes packets, by a library or by ffmpeg as a plain remuxer, with nobody reading ffmpeg's log, in under 6,500 lines.

## Where a picture waited

None of it was computing. Four stages each kept a picture until the next came. To count them, a test sends 20 pictures and then nothing, and sees how many come out.

| Stage | Held in | Now |
|---|---|---|
| The demuxer, since only the next PES ends one | MPEG-TS | A stuffed packet ends a picture, once the track has shown that eight times |
| The parser, since only the next picture ends one | MPEG-TS | Whole pictures go to ffmpeg in Matroska, as those of RTP do |
| `yadif`, even for a progressive picture | All | Left out if the SPS rules fields out. The decoder starts again if that changes. |
| `setts`, which looks a packet ahead | All | `setpts`, for a live source |

| Pictures held | Before | After |
|---|---|---|
| Progressive H.264 or HEVC in MPEG-TS | 4 | 0 |
| The same in FLV, or by RTP | 2 | 0 |
| Interlaced, or MPEG-2, in MPEG-TS | 4 | 1 |
| Any other codec in MPEG-TS | 4 | 3 |
| Passed through, from MPEG-TS | 1 | 0 |

Each stage is worth one frame, or 33 ms at 30 a second. One picture in 184 fills its last packet exactly, and waits for the next.
A muxer that does not begin a PES with stamps at each picture is noticed at the first that shows it, and its packets then go to ffmpeg as before. So do a recording's. That gives a check: ten kinds of stream decode to the same stamps and bytes both ways.

A wrong guess, which had stood in a comment: that the last of the four was because only the next picture tells how long one lasts. The test found one still held when the other three were gone.

## Why not one path for all

21 small files were copied by ffmpeg 5.1 with `-c copy`, and then decoded. They were chosen to differ, and are no sample of what venues have.

| Into | Came out otherwise | |
|---|---|---|
| MPEG-TS | 19 | It has no place for most codecs. |
| NUT | 10 | The layout of 5.1 PCM, rotation, an edit list, field order and HDR tags that only the container had. QuickTime Animation, WMA, SMPTE 302M, and Blu-ray's and DVD's PCM did not play. |
| Matroska | 8 | The same, but for WMA and field order |

Kestrel plays such files rightly today. So they are still opened by the ffmpeg that decodes them, and only that knows each frame's shape, colours and layout of channels. It tells those only in its log.
Its `metadata` filter can write stamps to a pipe, and nothing more. `ffprobe` tells the rest only of the start, or by decoding everything again, and a broadcast changes between stereo and 5.1 at any break.

The other replacements were judged from the libraries' code, and not built:

| | |
|---|---|
| gohlslib for HLS | It does not decrypt, skips variants with AC-3 or MPEG-2, picks its own start, and does not tell when a segment appeared. So capture times by arrival would go, and ffmpeg would stay for the rest. Of the 1,150 lines of `playlist`, 650 are DASH. |
| gosrt and gortmplib for cameras that are fetched | ffmpeg only copies their bytes, in 20 lines that `udp`, `rist` and `tcp` need anyway. The libraries lack options that the manual promises. |
| gortsplib's server, for a camera that pushes and for the relay | It wants a listener, a strict SDP and matching URLs. By a sketch, the adapters are as long as the 250 lines that they replace. |

**So the log is still read, and the folder has grown.** 6,500 lines can be had only by refusing sources, as [was found before](rtp-as-packets.md#why-the-camera-did-not-get-smaller).

## Six channels with no order

They were said to be mixed down as 5.1. They no longer are: in MOV, AVI, ASF, NUT, MXF, Matroska and SMPTE 302M, fans got the first pair alone.
FLAC, ALAC, Vorbis and Blu-ray's PCM are mixed down, since their standards say that six channels are 5.1.
