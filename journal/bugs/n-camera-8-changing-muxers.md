# N-camera-8 to -10: a muxer that changes, B-frames at a segment's end, and AAC by RTP

## A muxer that stops giving each picture one PES

[Whole pictures](../whole-pictures.md) go to one ffmpeg, and at the first PES that is not one picture the packets go to a new one. That began in the middle of a GOP, and showed nothing until the next key frame.
A picture that had been handed on at its stuffing and then went on in another PES lost its rest, which damaged all that was coded from it.

| Option | |
|---|---|
| Stay with whole pictures, and cut them from the bytes | A picture with no PES of its own has no stamp, and with B-frames only a parser can work that out. Not built. |
| Change decoders at the next key frame | The pictures until then are the same problem. Not built. |
| **Give the new decoder the GOP so far again, and drop what was shown** | It costs one GOP of memory, and one burst of decoding. |

`TestAMuxerThatStopsGivingEachPictureOnePESCostsNoPicture` compares with ffmpeg reading the same bytes. The one picture that was handed on early is still concealed.

**N-camera-8 is open.** Pass-through may have published that picture already. Only waiting for the next picture would mend it, which costs every camera a frame's delay.

## B-frames with no key frame at a segment's end

Parts are cut in decoding order, so the last part could hold a frame that is shown in the next segment. It now ends before that frame, and holds its last picture a little longer.

**N-camera-9 is open.** If that frame is the first of a part, the part would be empty, and the rung would end short. A fan would then stall, which is worse.

## AAC that lists its channels

MPEG-TS by RTSP already goes through package `tracks` and keeps its centre, which now has a test. **N-camera-10 is open:** ffmpeg reads an `rtp://` source itself, and a camera cannot be opened twice.
