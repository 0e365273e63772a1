# H18: VLC loses a second at each change of rung, and WebKitGTK waited for a tap after an underrun

WebKitGTK is mended. **VLC is open.**

## How it showed

`make players` always failed, since VLC's picture stands for about a second whenever the link changes its rung. The fan page in WebKitGTK paused after an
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

That was not all. Unmuting also pauses the element at once. It mostly plays on once it is muted again, but on full cores it twice did not, and the page took that for the fan's pause and stopped for good.
So the library now starts an element again that a change of rate has paused (`TestAChangeOfRatePausesNoElement`). In one later run on full cores WebKitGTK took 12 s over the small seek that follows an underrun, and
then went on by itself. [That has not been mended](n-players-5-webkit-hangs-in-a-seek.md).

## What was tried

For VLC, neither a tag in the playlist nor any of those options helps. Only one picture size for all rungs does. The encoder would then code six pictures of the top size,
and the lowest rung would spread its 0.8 Mbit/s over that size, for every fan. We did not do that for one player. A VLC that opens one rung, as `2/index.m3u8`, never changes size.

A second attempt began from VLC 3.0's source. `vout_update_format` in `src/input/decoder.c` asks for a new output as soon as the *decoder* meets another coded size, visible size, offset or aspect
ratio, so cropping cannot hide a change. It does not wait for the pictures that are queued, and the decoder runs a second ahead. We tried to have VLC empty that queue first, again on a plain web server:

| The change comes with | Pictures lost at each change, s |
|---|---|
| Parameter sets in the key frame, and one `avc3` init segment, as links send | 1.03 |
| A new init segment | 1.03 |
| That and a discontinuity, also with another sample entry so that the track is a new one | 0.87, and no picture that could be read for the next 9 s |
| MPEG-TS | 1.0 |
| MPEG-TS and a discontinuity | 0.87 |
| The segment held back until about when it is to play, at five times from 0.4 s before to 0.6 s after | The picture stood for 3.8 to 4.7 s, since VLC waits for it before it plays the last one |

A link could know VLC by its `User-Agent`, and lead it only among rungs of one size. But with no plan it must send the lowest, so that would be the lowest rung all evening, which `0/index.m3u8` already gives.

`make players` now expects this one failure: VLC may break once within 8 s after each change of rung that it was sent, and stand or jump for under 1.3 s. Any other break fails the command, and so does this one under `KESTREL_BUGS_FAIL=1`.

Random use of the page amid faults had also stalled twice, for 17 and 45 s, on full cores. Those two were not traced. After the mends of the page and the phone, three runs of five minutes
in Chromium had 114 rounds of faults, and the picture was back within 10 s after each.

## Cost

None.

## Tests

`TestAChangeOfRateLeavesTheSoundAsTheFanHadIt` in `web/player`, and `TestWebKitGTKPlaysOnAfterAnUnderrun` in the browser itself.
For VLC this is a limit. `TestVLCLosesAtMostASecondAtAChangeOfRung` holds it to that, wherever VLC is installed.
`make players` and `make bugs` install both players, and the tests then fail if one is missing. `make bugs` also fails if any test skips itself.

## Attacked

An independent review saw the test of the sound fail with the mend taken out. It did not run VLC or WebKitGTK.

A second review found that `make players` excused too much of VLC: a jump of any length, and a break at any time, if there had been enough changes of rung. Each break must now have its own change.
