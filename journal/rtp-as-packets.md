# RTP as packets

An ffmpeg read RTSP, behind a proxy of ours that held back sender reports, renamed URLs, signed digests again, and worked out what stamps ffmpeg would make. Pass-through could not use that: ffmpeg's first RTSP packet has no stamp, and its muxers refuse it. WHIP needed RTP too.

Now gortsplib or pion gives RTP to `depacket`, which makes whole pictures with stamps. `tracks.Receiver` hands those to a decoder in Matroska, or to the pass-through as they are. RTMP lost its ffmpeg too, which only copied bytes.

- **A step of the camera's clock moves no stamp.** The picture keeps its RTP time, so nothing needs holding back.
- **The library does not read the codecs' descriptions.** One config that it does not know would cost the whole camera. Its depacketizers are used directly.
- **Its server is not used.** It wants the listener, whose strangers `push` limits before they have shown a key. Its message layer is.

Some codecs are unpacked only by ffmpeg, such as H.263, Theora, raw video, Vorbis and AMR. At first they were lost. Now [a relay](check-of-v0.6.0-encoders.md) hands it their packets.

## Why the camera did not get smaller

The aim was under 6,500 lines, from 11,000, with every source still playing. Those two conflict, and the second was kept. RTSP's 760 lines of proxy became 830 of protocol and codecs. With pass-through, WHIP, side tracks, the standby and metrics, the folder has 14,100.

| What is left | Lines | What removing it would lose |
|---|---|---|
| Playlists, HTTP, and telling live from recorded | 2,100 | DASH, MJPEG and bare H.264, and HLS's capture times by arrival. gohlslib covers only HLS, and ffmpeg would still be needed for the rest. |
| Checks of published clips | 900 | Refusing damaged and joined files |
| Reading ffmpeg's log, and the copy beside it | 700 | Each picture's shape and colours. ffmpeg 5.1 tells them nowhere else, and only H.264, HEVC and MPEG-2 are parsed here. |

SRT and RTMP that are fetched still go through an ffmpeg that copies their bytes, since all of its options are documented to work.

## Wrong guesses

- **That the answer to PLAY is seen before the first packet.** The library reads packets on another goroutine, and RTP-Info came too late. Packets now wait for it.
- **That a failed write to an RTMP camera is why it ended.** The old relay hid that error. One that hangs up at once has left pictures to read, and the decoder's reason was lost.
