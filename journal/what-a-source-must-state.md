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
