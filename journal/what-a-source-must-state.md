# What a source must state

Trials with broadcast formats found talkback in fans' sound, and a source's smallest size enlarged. Older bugs had withdrawn footage return. In each, the encoder or ffmpeg had guessed at something that the source does not say.

The limit on every mend was that a source which plays goes on playing. Only two sources that send the same bytes and need different answers may be refused.

## Sound

ffmpeg makes up a layout in four places: its command line, decoders such as that of SMPTE 302M, its reader of SDP, and the resampler. Talkback on channels 3 and 4 came out at -20 dB.

| Option | |
|---|---|
| Read the layout when the source opens, and start ffmpeg again with other filters | This was there, for some formats. It cannot follow a change midway, and MPEG-TS is opened before its channels are known. |
| Refuse over two channels without `sound_channels` | It would silence every 5.1 film. |
| ffmpeg only decodes, and each frame is mixed by its own layout | Chosen. It replaced the restarts. The pipe carries eight channels, 0.8 MB/s. |

A wrong guess: that a stated layout can always be believed. ffmpeg writes "4.0" into QuickTime, AVI and AAC for any four channels, so four are always taken for two pairs. It writes "5.1" for any six in the same way, and nothing tells those from a film's.
Another: that AAC for which ffmpeg names no layout states none. Its own encoder describes most 5.1 by a PCE, which the decoder of ffmpeg 5.1 cannot name, and a test of RTMP lost its centre. So `decode/pce.go` reads that, in FLV, MPEG-TS and any source that can be opened twice.

Mono tracks are joined only if they are PCM in one language. Any others may be two commentaries.

## Fields

The deinterlacer's `send_field` alone was not enough. It stamps a second field halfway to the next frame, so one would be shown in the middle of a gap, and `source_fps` would count it as a frame. `decode/fields.go` tells them apart by the last bit of their stamps.
HEVC's separate fields shook when both were shown: a still slope went between levels 113 and 122. The bottom one is now moved by half a line.

## Live or recorded

| Option | |
|---|---|
| All that states no length is live, and is refused when it outruns the clock | The least code. But a fast recording plays rightly today, and would rush for 12 s and then stop. |
| Pace whatever is in doubt | A relay's store would then pass for new footage, also after a withdrawal. |
| Live means that it has stopped gaining on the clock. Refuse only what keeps gaining slowly. | Chosen. |

The old test of gaining was 1.5 times the speed, so a recording at 1.3 played at 1.3. It is now 1.1. The cost is that a camera with 3 s in store, on a wire of 1.3 times its rate, comes on after about 11 s, and not at once.

An ended playlist plays only if it, or the venue file, says that it is a recording. The mark in the encoder's folder was to go too. It stays for a packager that calls its playlist `VOD` at the end, which a restarted encoder would otherwise play again.

## The exact rules

[The manual](../docs/video-in.md) says what to rely on. These are the cases behind it, as of v0.6.0.

| A source's | Becomes |
|---|---|
| Sound | The first two channels of the first track, or what `sound_track` and `sound_channels` pick. A feed can have [several](../docs/encoders.md#commentaries-and-captions). **Further channels are mixed in only if the source states that they are surround sound**, such as 5.1. Four channels never count as that, nor does SMPTE 302M or PCM by RTSP. To mix down 5.1 that is not stated, give its six channels: `[1, 2, 3, 4, 5, 6]`. Mono tracks of PCM in one language, as in MXF, are the channels of one track. `sound_channels` joins any mono tracks, except in MPEG-TS. Sound that does not decode becomes silence, and so does AC-3 or Dolby E that is carried as PCM. `kestrel publish` refuses both. It stays within 45 ms of the picture, by RTSP from the first sender reports on. Only MPEG-TS and FLV may change their tracks midway. |
| Captions | CEA-608 becomes [a track of captions](../docs/encoders.md#commentaries-and-captions). |
| Codecs, by RTSP | H.264, HEVC, AV1, VP8, VP9, MPEG-4, MPEG-2 and JPEG; AAC, Opus, MP2, MP3, AC-3, G.711, G.722, G.726, Speex and PCM; or MPEG-TS. Any other that ffmpeg takes plays too, such as H.263, Theora, raw video, Vorbis or AMR, but with only one sound. Beside pictures that are passed through, such sound becomes silence. |
| Several sizes | The largest of a playlist that is fetched by HTTP, or of the first programme of MPEG-TS. Of those of 1080p or more, the smallest. |
| Colours and shape | BT.709, deinterlaced, with black bars if needed, and on black where it is transparent. With a `frame_rate` of 50 or 60, each field becomes a picture. HLG and PQ are tone-mapped. If only the container of a recording declares them, its server must allow a second reader. |
| Time stamps | The encoder's clock. Jumps do no harm. [Two kinds](../docs/video-in.md#limits) in one track alone move the sound. |
| Gaps | A held picture for up to 0.5 s, and beyond that a hole in the feed. |

By SRT, RTMP, RTSP or WHIP, each picture of progressive H.264 or HEVC is decoded as soon as its last byte has come. Interlaced video, MPEG-2, and H.264 with time codes wait for one more picture. B-frames add their own delay.

A camera may drop and return, even in another format. It is **off the air** after 3 s without video, and disconnected after 5 s. One that stays silent on the next connections gets 10 s, and then 20.

A live source has 2 s to list a picture first, as RTMP's metadata and WHIP's offer do. If it lists one later, the feed goes on with that. A camera whose picture is listed and does not come stays off the air, and so does a feed with `passthrough_kbps`.
Such a feed has one sound, parts of 200 ms, and capture times by arrival. It is cut like a camera, and is an angle of other cuts. `kestrel publish` needs a picture.

| The source | Is |
|---|---|
| States its length | A recording |
| A playlist that has ended | Off the air, since a camera's looks just like a recording. It plays only if it says that it is one, as HLS of type `VOD` and on-demand DASH do, and this encoder has never seen it grow. |
| Any other stream | Read ahead before it plays. It is live once it stops gaining on the clock, and a recording if it ends or gains 12 s first. If it does neither within 27 s, it is refused. |

Set `source_kind` in these cases, which nothing else tells apart:

- `recording`, if its wire is at most a tenth faster than it plays. Bare H.264, HEVC or JPEG needs that or `source_fps` up to 250 pictures a second.
- `live`, if a camera's packager calls its playlist `VOD` at the end, or a camera of bare video answers with a file's headers.
