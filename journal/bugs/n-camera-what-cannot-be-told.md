# N-camera-2 to N-camera-6: what a source does not show

A review of the manual and the history listed these. In each, two sources that need different answers send the same bytes at the same instants.

| Bug | The two sources | |
|---|---|---|
| N-camera-2 | Sound whose stamps go wrong by 80 ms, and sound whose stamps were wrong by that and are put right | Any rule leaves one of them 80 ms off. Encoders correct drift by such steps, so ignoring them would add up. The camera is now in doubt from then on. |
| N-camera-3 | A prompt camera that drops, and one whose backlog had not begun to shrink | Tried: keep the date if the parts gained under 0.1 s in a segment. `TestAShortSourceThatOnlySeemsToHaveCaughtUpIsNotMisdated` then had footage dated 2.39 s late. No date is better than that. One that has lasted two segments and kept pace for the last now keeps its date, in doubt: `TestACameraThatDropsAfterSixSecondsIsDated`. |
| N-camera-4 | MPEG-TS that has lost whole packets at its start, and a capture that began there | They are the same file. To refuse all that begin between key frames would refuse most captures. [A lost middle](n-camera-lost-middle.md) does show. The ends are a stated limit: `TestMPEGTSThatIsCutBetweenPicturesIsPublishedAtItsTrueLength` |
| N-camera-6 | An ended playlist with no type that lists all from its first segment, and a recording | They are the same files. `source_kind` tells them apart: `TestAnEndedPlaylistIsWhatTheVenueFileSays`. So it is [now demanded](../what-a-source-must-state.md#live-or-recorded). |

A hidden gap of under 0.2 s is a case of [T8-5 and T14-2](T8-5-gap-longer-than-its-stamps.md): until a delay is caught up, it arrives just as the gap does. `TestAHiddenGapOfUnderAFifthOfASecondIsDatedByTheClock`

## N-camera-2

Tried, in the commit "timeline: try judging steps of the sound from 45 ms on, by the tracks' first lag". These are the simulated cameras, of 18 in each row, that end out of step after a step of 60 or 80 ms.

| The step | Believed, as now | Judged by the clock | Likewise, unless it restores the first lag |
|---|---|---|---|
| Is wrong, ahead | 18 | 9 | 9 |
| Is wrong, back | 18 | 0 | 0 |
| Puts a drift right, back | 0 | 18 | 0 |
| Puts a wrong start right, back | 0 | not run | 18 |

Each rule only moves the error to a camera that corrects itself, so it was taken out.

## N-camera-3

Tried, in the commit "camera: try keeping the date of any source that drops early, in doubt". Five short sources were dated 0.5 to 2.4 s late, and would have put another instant into other cameras' cuts. It was taken out.

Part of that is the encoder's own backlog. So MPEG-TS and FLV, whose stamps show without decoding, are now dated by when their bytes came, if their parts were never prompt (`decode/receipts.go`). Eight connections of about 3 s were then dated 0.15 s late, in doubt, beside 0.21 s for a camera that stayed.
`TestAStreamsBytesTellWhenItWasFilmed`, `TestASourceWhosePartsWereNeverPromptIsDatedByItsBytes`

It stays open for a camera's own backlog, which nothing shows until it is over. It also does for RTSP and other formats, whose stamps only ffmpeg reads. Matching those to their bytes has not been tried.

## T28-3

Tried: leave counted pictures out until their rate has been measured. These are the worst of 1, 10, 30 and 60 pictures a second.

| Rates waited for | Footage lost | Error in bunches | After a store |
|---|---|---|---|
| 1 | 6 s | 0.75 s | none |
| 3 | 8 s | 0.50 s | none |
| 7 | 12 s | 0.29 s | none |

That loses seconds of footage at each connection, and is still not right. So the pictures play, and cuts warn of them until seven rates are known. `TestCountedPicturesAreDoubtedUntilTheirRateIsKnown`
With `source_fps` nothing is measured. `TestBarePicturesPlayAtTheRateThatTheVenueFileGives`

## T19-1

To reconnect when one track steps alone was considered and not built. A new connection believes the stamps, which is the reading that is wrong today.
So the timeline says when a step has changed how the tracks arrive beside each other, and the camera is in doubt for as long as that lasts. `TestSoundAfterAStepOfOneTrackIsInStepOrSaidToBeApart`
