# K16 to K21: limits of cameras that had no test

A review of the manual and the history listed them. This is where each stands.

| | | Stands |
|---|---|---|
| K16 | Bare video by HTTP played at its stated rate | [Mended](T28-3-counted-pictures.md), but for what is left of T28-3 |
| | A slow camera was dated 2 s late | [Mended](n-camera-slow-pictures.md) |
| | A recording of unknown length rushed | [Mended](n-camera-1-recording-rushes.md). Bare video of no stated length, or of a gigabyte or more, is still taken for live, as in T28-3. |
| | HDR that only a live container declares | Mended: `TestHDRThatOnlyALiveURLsContainerDeclaresIsFollowed` |
| K17 | A loop skipped joined files | [Mended](n-camera-loop-skips-joined.md) |
| K18 | Playlists were dated late | Mended, but for what is left of [N-camera-5](n-camera-5-dash-lag.md) |
| | A starved encoder dated late | [Mended](n-camera-starved-dates.md), but for the start of some formats (N-camera-3) |
| | A gap of under 0.2 s passes for jitter | **Open** as [T8-5](T8-5-gap-longer-than-its-stamps.md) |
| K19 | A small step of the sound's stamps | **Open** as [N-camera-2](n-camera-what-cannot-be-told.md#n-camera-2) |
| K20 | A camera that drops early has no dates | **Open** in part as [N-camera-3](n-camera-what-cannot-be-told.md#n-camera-3) |
| | A camera with no take was left out in silence | Mended: `TestACutSaysThatItLacksACameraOfWhichNoOriginHasATake` |
| K21 | The earlier encoder got the feed after a restart | Mended: `TestAnEarlierEncoderDoesNotGetTheFeedWhenTheOriginsRestart`, `TestAnEncoderThatStartsAfterTheClocksWentBackIsTheLaterOne` |
