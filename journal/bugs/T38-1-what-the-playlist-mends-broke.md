# T38-1 to T38-7: what the mends of cameras broke

An independent test of those mends found these.

| | Cause | Mend |
|---|---|---|
| T38-1: a short playlist lost segments | They left it before they were due. | The lag fits the playlist. `TestEachSegmentIsDueWhileItIsListed` |
| T38-2: many discontinuities kept HLS off the air | Each ended the connection. | One that comes on time is a splice, and takes no time. A true gap near it is then closed up too. `TestASpliceIsNoBreak` |
| T38-3: HLS from a server with odd HTTP never played | Its playlist was piped as video. | ffmpeg fetches that playlist for the follower, at a process for each look. `TestAPlaylistPlaysFromAServerWhoseHTTPIsOdd` |
| T38-4: a slow opening dated HLS a segment early | ffmpeg counted back from a newer copy. | It is opened again, twice at most, and then doubted. `TestAPlaylistThatGrowsWhileItIsOpenedIsOpenedAgain` |
| T38-5: a short recording played once | It passed for a relay's store. | What has a size, or first comes whole at over twice its speed, is a recording. `TestAShortRecordingThatStatesNoDurationPlaysAgain` |
| T38-6: `delay_ms` cancelled a slow camera's correction | The larger was taken. | They add up. `TestWhatHoldsASlowCamerasPicturesBackIsAllowedFor` |
| T38-7: HLS whose first variant was down never played | Only that one was followed. | The first that answers is. The master playlist of `TestAPlaylistHasOneLagWheneverItIsOpened` has a dead one. |
