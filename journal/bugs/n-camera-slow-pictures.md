# A camera with 2 pictures a second was dated 2 s late

A review of the manual and the history listed it.

**Cause.** The demuxer, the parser, the deinterlacer and the timeline can each wait for the next picture.

**Mend.** So many of the source's own steps are taken off. A sender may hold one more or less, so cuts warn of any camera with under 10 pictures a second. Each figure is one run on loopback, against bar codes of the time of filming. At 30 a second it is 0.18 s.

| Late by | Before | After |
|---|---|---|
| SRT, 2 a second | 2.20 s | 0.34 s |
| RTSP, 2 | 1.70 s | 0.24 s |
| RTMP, 2 | 1.16 s | 0.24 s |
| RTSP, 5 | 0.81 s | 0.29 s |

`TestWhatHoldsASlowCamerasPicturesBackIsAllowedFor`
