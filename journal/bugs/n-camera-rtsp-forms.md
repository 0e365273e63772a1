# Two forms of RTSP were misread

An independent test of the feeds found both by reading.

- A camera that pushes and begins with `OPTIONS *`, or with a URL that has no path, was turned away, since the key was looked for in its first line. That one request is now answered before the key is shown. `TestAnRTSPCameraMayFirstAskAboutTheServer`
- With no `Content-Base`, ffmpeg knows a fetched camera's tracks by the relay's address, and `RTP-Info` names the camera's. So nothing related the tracks until their first reports. That header is now translated. `TestRTPInfoNamesTracksAsFfmpegKnowsThem`
