# T19-5, T19-8: the decoder's colour tags were not the source's

A tester changed an RTSP camera from HLG to untagged HD in one session, and red of (200, 30, 30) came out as (218, 0, 0) for good (T19-5). So it was with a joined MKV.
HEVC whose PQ tags were only in its MP4 or MKV was published with no tone mapping, as (124, 77, 54) (T19-8).

## Causes

All are in what ffmpeg's decoders report. The last two showed while the first was being mended.

| The decoder | Mend |
|---|---|
| Keeps its last tags when new parameters have none. It was started again only for MPEG-TS and FLV. | Below. |
| Discards the container's tags, for HEVC. | `ffprobe` reads them, and they stand for pictures that have none. That is for files only, and not for an MP4 by URL. |
| Keeps its tags for MPEG-2 too, whose headers were not watched. | They are. |
| Reports HLG that is told by an SEI message only from the thread that read it: one picture in five of a file, on four cores. | HLG holds until the next key frame. |

## Options for the first

| Option | |
|---|---|
| Hang up when the tags change | It loses footage and 8 s of final dates, and a camera that pushes may not return. Not built. |
| Remux to MPEG-TS, and decode that | ffmpeg's muxers hide a step back in the stamps, and MPEG-TS takes no G.711. Not built. |
| Write the missing tags into the SPS, in package `rtsp` | It does nothing for files or for RTP over UDP. Not built. |
| The same ffmpeg also writes a copy of the coded pictures, whose tags overrule the decoder's once they change | Built. |

The copy carries each picture's stamp as its PTS less its DTS, so the change falls on the very frame, and a jump does not upset the muxer. A source whose tags never change is treated as before.
The copy's cost was not measured. The tester's four RTSP cameras now end within 1 of the colours that were sent.

## Tests

`TestColoursAreFollowedWhenTheirTagsAreDropped` checks every frame, by RTSP, MP4, MKV and MPEG-TS. `TestTagsThatOnlyTheContainerHasAreFollowed`.

## With ffmpeg 9.0.2

All of the above is with ffmpeg 5.1. Running these tests with 9.0.2 showed that it would not listen for RTSP at all without a `listen_timeout`, which it now gets.
And full range gave (209, 164, 135) for (224, 172, 140): its scaler narrowed the range though told not to, and the converter did so again. The scaler is now told that both ranges are full.
"A jump in FLV" and "a jump in Matroska", in `TestAFileKeepsItsPaceAndItsSound`, fail there as they did before these mends. The tests were wrong, and not the product: ffmpeg 9 gives `setts` the encoder's time base, so their files had no jump in the pictures, and sound moved by 1.25 s.
They now put the same jump into a copy, which has milliseconds in both versions, and pass in both.

## What the copy broke

A tester found both. We had thought of both, and wrongly guessed that they were too rare to matter.

- **T22-1.** The copy went through `tee`, which needs the picture's size, so a source whose first key frame was beyond the probe did not play. `tee` is now used only if a file's container states the size.
  So a damaged picture in an MP4 by URL may end its take, which was not tried. `TestAFileWhoseFirstPictureIsBeyondTheProbePlays`
- **T22-2.** The copy's muxer repeats the opening SPS at key frames, which overruled a new one that was sent once. A return to the opening tags now counts only if the source is seen to have sent them, or the size changes.
  If that is in doubt the decoder's tags stand, as they did before. `TestNewColoursThatAreToldOnceHold`. That leaves `TestAReturnToNoTagsAtTheSameSizeIsFollowed` open.

**T24-1.** A third tester found that the copy ended an MP4 or Matroska from a URL at its first damaged picture. To probe a URL first would use up one that can be fetched only once. So only files and RTSP now get the copy, and
other URLs can keep dropped tags, as before. `TestASourceByURLPlaysOnAfterADamagedPicture`

## An untouched copy

Every fault of the copy came from its muxer, which reads and rewrites the pictures. Commit 8a84158d has a copy in MPEG-TS.

| Option | |
|---|---|
| Remux first, and rewrite each SPS or start a new decoder | It has the same muxer. It also loses steps back, rotation and edit lists. Not built. |
| Have ffmpeg's `h264_metadata` or `trace_headers` do it | Each must be named before the codec is known, and 5.1 takes none on an input. Not built. |
| `framecrc` for the stamps, and `data` for the bytes | Neither gives the parameters that a container keeps beside the pictures. Not built. |
| Copy into NUT | Built. It takes any codec and any damage, and carries those parameters. |

So Kestrel reads just what the decoder does, from every source that ffmpeg opens. `tee`, the switch for each source, and the guess at who sent an SPS are gone. It is more code all the same, since NUT needs a reader of 270 lines.

NUT needs the picture's size at the start, unlike MPEG-TS. A source whose first key frame is beyond the probe is therefore opened again with a longer one. That costs time, up to 20 s for live MPEG-TS that
package `tracks` does not get. For a camera that pushes by RTSP, the relay repeats what it has sent.
At first such a camera got the long probe at once. A tester found that one with a mute track of MPEG audio, or with 2 pictures a second, then took up to 21 s to start (T28-4, `TestAnRTSPCameraWithAMuteTrackIsNotWaitedFor`).

| Publishing, median of 3 | Before | After |
|---|---|---|
| 15 s of 1080p H.264 at 30 Mbit/s, in processor time | 22.2 s | 21.7 s |
| 8 s of 1080p ProRes, likewise | 17.4 s | 17.8 s |
| One picture, by the clock | 0.80 s | 0.65 s |

The last gain is because `ffprobe` now runs only for untagged pictures that may have lost their container's tags. It does so for URLs too, but not for live ones: a tester found that a server may then drop its first reader (T28-5, `TestAnUntaggedCameraIsFetchedOnlyOnce`). One that cannot be opened twice gets a warning, and is taken for SDR.
122 files of many formats got the same lengths and verdicts as before.

With ffmpeg 9.0.2 the new tests found two more wrong colours. Its scaler converted later pictures to the first one's matrix, and the converter then converted them again. And its decoders gave new tags to the one or two untagged pictures that they still held.
That build lacks `zscale`, so 5.1 made the test files and the tables for HDR.

`TestTagsThatComeAndGoAreFollowedFromAnyURL` (16 of its 18 cases failed before), `TestDroppedTagsThatAreToldOnceStayDropped`, `TestEachRoundOfAMuteLoopBeginsWithItsOwnTags`,
`TestTagsAreFollowedInParametersThatComeBesideThePictures`, `TestTagsAreFollowedThoughTheFirstPictureIsBeyondTheProbe`.
