# H18: VLC loses a second at each change of rung, and WebKitGTK waited for a tap after an underrun

WebKitGTK is mended. **VLC is open.**

## How it showed

`make players` always fails, since VLC's picture stands for about a second whenever the link changes its rung. The fan page in WebKitGTK paused after an
underrun, unless the browser was allowed to play with sound.

## Cause

**WebKitGTK** unmutes an element whenever its `playbackRate` changes while it plays, which the page does to catch up with the camera. A page of ten lines shows it: `muted`
is false straight after the assignment. An element that is not muted may not start by itself, so the next underrun ends in a pause. It was not for want of a sound card, as we had thought.

**VLC** 3.0 closes and opens its video output when the picture's size changes. The picture stands from about a second before the change until the change, which is what it had decoded ahead.
It does so with no Kestrel at all, on a finished playlist from a plain web server, whose fourth and fifth segments differ from the rest:

| Those segments have | VLC's options | The picture stood at each change, s |
|---|---|---|
| Another bitrate, and the same size | | Under 0.15 |
| Another size | | 1.03 |
| Another size, between `EXT-X-DISCONTINUITY` tags | | 0.79 |
| Another size | `--network-caching=200` | 1.03 |
| Another size | `--no-avcodec-dr` | 1.03 |
| Another size | `--avcodec-threads=1` | 0.82 |

## Fix

The library puts `muted` back after each change of rate. `make players` no longer allows WebKitGTK sound.

## What was tried

For VLC, neither a tag in the playlist nor any of those options helps. Only one picture size for all rungs does. The encoder would then code six pictures of the top size,
and the lowest rung would spread its 0.8 Mbit/s over that size, for every fan. We did not do that for one player. A VLC that opens one rung, as `2/index.m3u8`, never changes size.

Random use of the page amid faults had also stalled twice, for 17 and 45 s, on full cores. Those two were not traced. After the mends of the page and the phone, three runs of five minutes
in Chromium had 114 rounds of faults, and the picture was back within 10 s after each.

## Cost

None.

## Tests

`TestBugAChangeOfRateLeavesTheSoundAsTheFanHadIt` in `web/player`, and `TestBugWebKitGTKPlaysOnAfterAnUnderrun` in the browser itself.
`TestBugVLCPlaysOnAtAChangeOfRung` is marked as expected to fail. It runs wherever VLC is installed, as by `make bugs`.

## Attacked

An independent review saw the test of the sound fail with the mend taken out. It did not run VLC or WebKitGTK.
