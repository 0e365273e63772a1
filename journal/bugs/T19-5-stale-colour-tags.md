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

`TestBugColoursAreFollowedWhenTheirTagsAreDropped` checks every frame, by RTSP, MP4, MKV and MPEG-TS. `TestBugTagsThatOnlyTheContainerHasAreFollowed`.

## With ffmpeg 9.0.2

All of the above is with ffmpeg 5.1. Running these tests with 9.0.2 showed that it would not listen for RTSP at all without a `listen_timeout`, which it now gets.
And full range gave (209, 164, 135) for (224, 172, 140): its scaler narrowed the range though told not to, and the converter did so again. The scaler is now told that both ranges are full.
"A jump in FLV" and "a jump in Matroska", in `TestBugAFileKeepsItsPaceAndItsSound`, fail there as they did before these mends. That was not traced.

## What the copy broke

A tester found both. We had thought of both, and wrongly guessed that they were too rare to matter.

- **T22-1.** The copy went through `tee`, which needs the picture's size, so a source whose first key frame was beyond the probe did not play. `tee` is now used only if a file's container states the size.
  So a damaged picture in an MP4 by URL may end its take, which was not tried. `TestBugAFileWhoseFirstPictureIsBeyondTheProbePlays`
- **T22-2.** The copy's muxer repeats the opening SPS at key frames, which overruled a new one that was sent once. A return to the opening tags now counts only if the source is seen to have sent them, or the size changes.
  If that is in doubt the decoder's tags stand, as they did before. `TestBugNewColoursThatAreToldOnceHold`. That leaves `TestBugAReturnToNoTagsAtTheSameSizeIsFollowed` open.

**T24-1.** A third tester found that the copy ended an MP4 or Matroska from a URL at its first damaged picture. To probe a URL first would use up one that can be fetched only once. So only files and RTSP now get the copy, and
other URLs can keep dropped tags, as before. `TestBugASourceByURLPlaysOnAfterADamagedPicture`
