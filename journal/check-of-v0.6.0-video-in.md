# The check of video in for v0.6.0

An independent model-run check made this, with real programs and ffmpeg 5.1 as every sender, on a busy machine. No hardware was tried.

## Found and mended

| Find | Cause | Test that failed first |
|---|---|---|
| Talkback reached fans from eight channels with another label than 7.1, and `sound_channels` picked wrongly. | ffmpeg's `pan` remixes by layout if it only has to copy, and gets as many channels as it gives. A sum in the last channel stops that, in ffmpeg 9 too. | `TestFourPairsKeepTheirTalkbackWhateverTheyAreLabelled` |
| An SRT camera that had died and kept calling stayed off the air for 10 s, and twice for as long as it was watched. v0.5.3 took 6 s. | The port went to [calls that had given up](cameras-keys.md#srt-moved-from-ffmpeg-to-gosrt). | `TestAnSRTCallerThatHasGivenUpIsNotPutOnTheAir`, `TestAnSRTCallerGetsThePortAsSoonAsThatIsFree` |
| SRT cameras with `tlpktdrop` or `nakreport` off were refused. | gosrt demands those flags. A front now sets them. | `TestAnSRTCameraWithItsKeyMayHaveAnyLiveOptions` |
| 4.1, hexagonal, 7.0(front) and octagonal sound lost its centre. | They were missing from the table. | `TestTheRarerLayoutsOfSurroundSoundKeepTheirCentre` |

## Held

| Tried | Result |
|---|---|
| Both origins paused for 25 s, or killed after 15 s. The encoder's wire throttled for 18 s. | A later cut had the whole window, by a counter in the pictures. ffmpeg as a player played on, and never went back. |
| A withdrawal during a pause, at one origin alone, while the wire was throttled, or while it was cut | No earlier picture was in a later cut, or reached the player afterwards. |
| The wire cut for 44 s | The log and the status reported the loss. |
| SRT with 192 and 256 bits, a stream ID, IPv6, a second local address, a small MSS, keys that change, and 30 Mbit/s with 3% loss | All played. |
| `PROGRAM-DATE-TIME` of 1970, of the year 1, or an hour ahead. Sender reports an hour ahead. | All played, timed by arrival. |
| Live HLS and DASH in four forms, MPEG-TS and Matroska by URL, and the best size in the middle of three | All played, and playlists and MPEG-TS at the best size. |
| Interlaced MPEG-2, DV and H.264, bottom field first | 50 moves a second, in order |
| 18 files with further channels | The first pair alone, unless they stated surround sound |
| A password in `source` | Only in the encoder's and the authority's folders, and in no log. It is in the arguments of ffmpeg, as before. |

RADIUS and key sets were read against their specifications, with no find. Wrong times in SEI, and low-latency DASH from a server that sends chunks, were not tried.

## Left

- **N-camera-7** was mended afterwards, but for MPEG-TS inside RTP, which was read and not tried. `decode/pce.go` now takes the list of channels from the SDP, and from a playlist's first frame of ADTS. Guessing 5.1 again would leak talkback. A copy of the sound from the decoding ffmpeg would cover every protocol, but adds an output that can fail to every source, and was not tried.
- SRT with `transtype=file`, or before 1.3, played and is now refused. The log names the setting.
- An ended playlist that does not call itself a recording, such as ffmpeg's usual DASH, played and is now refused by name. A camera's that has ended has the same bytes.
- Six separate channels that their file calls 5.1 are mixed down. Nothing tells them from a film's.
- An encoder that is cut off drops all that it holds when it hears of a withdrawal, also what it filmed after that: 8 s in one trial. That is not counted as lost.
- Origins that have both restarted refuse to withdraw a camera that they have not heard yet. Its encoder then brings up to a window of earlier footage. The manual says what to do.

## Tests that changed

Each change since `aa4b6b67` to the tests of `camera`, `core/timeline`, the outbox and the second init segment was read. None eases a limit, a timing, a workload or a seed.

| Tests | Verdict |
|---|---|
| Those that used the sender's queue | The same inputs and wants, through the outbox. `TestPartsThatWaitedWhileTheFeedWasWithdrawnAreDropped` is now the outbox's `TestFootageThatWaitedWhileTheFeedWasWithdrawnIsDropped`. |
| `ingest/declare_test.go`, `TestAnEndedPlaylistThatWasStoredAsItWasFilmedIsNoRecording` | They tested only deleted code. |
| Playlists that now say `VOD` | Those that test colours, sound or odd HTTP need it to play. The two of a camera that ends are stricter for it. |
| The marked tests of T8-5, T14-2, T19-1 and N-camera-2 to 4 | Their replacements bound the error, and want it flagged or labelled. |
| T28-3 | The same bounds, but now with the stream read ahead. The test without that stays, with its exceptions. |
| T64-6 | The leftovers now have other bytes than the new run's, which is what tells them apart. |
| N-camera-5 | Its manifest now only has to be flagged. Five forms whose segments can be found have a known lag. |
| `TestAShortHiddenLossInAPlaylistIsDatedOrDoubted`, N-players-14 | Stricter |
| `TestTheLogSaysWhyACameraIsTurnedAway` | This check changed its case from `tlpktdrop`, which now plays, to `transtype=file`. |
