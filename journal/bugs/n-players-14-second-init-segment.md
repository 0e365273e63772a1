# N-players-14: ffmpeg 5.1 is garbled by an encoder's new settings

Found in [the trials of stock players](../players-stock.md). ffmpeg 5.1 and 9.0 log "Found duplicated MOOV Atom. Skipped it", and decode the new take with the old one's SPS and PPS.

**Cause.** It reads only the first init segment of a playlist, though the next comes with a discontinuity. It plays on if the key frames have their own SPS and PPS, as those of `kestrel camera` do.

| Option | Why it was not built |
|---|---|
| The edge puts the SPS and PPS before each key frame | A played segment must be byte-identical to the origin's. |
| The playlist ends at such a change | That ends every player that would have gone on. |
| Origins refuse a take with other settings | Encoders that follow the manual would be off the air. |

**Mend.** ffmpeg skips only the `moov`. So the init segment is followed by a fragment whose one sample is the new SPS and PPS.

Tried first: give that to every ffmpeg, with no state. It asks for the init segment at each reload, so it logged an error and lost a picture every 2 s. One that joined later took the fragment's time for the stream's start, and its first picture was timed 12 s early.
So the edge remembers what each was given, and adds the fragment once, at a change. Other settings of the sound are not carried over.

`TestFfmpegPlaysAnEncodersNewSettingsFromItsInitSegment`, and its control `TestFfmpegPlaysAnEncodersNewSettingsIfItsKeyFramesHaveThem`
