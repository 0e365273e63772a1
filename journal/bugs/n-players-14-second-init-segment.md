# N-players-14: ffmpeg 5.1 is garbled by an encoder's new settings

Found in [the trials of stock players](../players-stock.md). **Open.** ffmpeg logs "Found duplicated MOOV Atom. Skipped it", and decodes the new take with the old one's SPS and PPS.

**Cause.** It reads only the first init segment of a playlist, though the next comes with a discontinuity. It plays on if the key frames have their own SPS and PPS, as those of `kestrel camera` do.

| Option | Why it was not built |
|---|---|
| The edge puts the SPS and PPS before each key frame | A played segment must be byte-identical to the origin's. |
| The playlist ends at such a change | That ends every player that would have gone on. |
| Origins refuse a take with other settings | Encoders that follow the manual would be off the air. |

`TestFfmpegPlaysAnEncodersNewSettingsFromItsInitSegment`, and its control `TestFfmpegPlaysAnEncodersNewSettingsIfItsKeyFramesHaveThem`
