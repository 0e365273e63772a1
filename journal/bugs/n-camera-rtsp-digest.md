# With Digest, an RTSP camera was asked for a loopback address

An independent test of live cameras found it.

**Cause.** ffmpeg's digest covered the relay's address, so the relay left that in.

**Mend.** The relay makes the digest anew. It costs one small library.

`TestADigestCoversTheCamerasOwnAddress`
