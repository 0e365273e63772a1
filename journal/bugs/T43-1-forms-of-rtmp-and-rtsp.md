# T43-1, T43-5, T43-6: three forms of RTSP and RTMP cost a camera its picture

An independent test with other makers' senders found them.

| The sender | Cause | Mend |
|---|---|---|
| Says `mode=RECORD`, as GStreamer does | ffmpeg knows only `mode=record`, and answers `mode=receive`, which GStreamer cannot parse. | The relay spells both `mode=record`. GStreamer still needs `protocols=tcp`, as the log says. `TestAModeMayBeInCapitalsOrQuotes`, `TestACameraIsAnsweredWithAModeThatItKnows` |
| Sends an FLV command frame | It passed for a new sequence header. | It is left out. `TestAnFLVCommandFrameCostsNoPicture` |
| Does not repeat a long stamp in a chunk of type 3 | Four bytes were always read there. | They are read only if they repeat it, as in ffmpeg. `TestEveryFormOfRTMPIsRead` |
