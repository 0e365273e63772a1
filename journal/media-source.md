# Parts in the browser

The page played through hls.js, 6.4 s behind the camera, and showed a tap's first frame after 129 ms. With parts the phone already
knows when each 200 ms is to play, so a playlist in between could only add delay.

| | Script, compressed | Tap to first frame, median | Catches up with the camera |
|---|---|---|---|
| hls.js on whole segments, as it was | hls.js, and 30 kB of ours | 129 ms | No |
| hls.js with each part listed as a segment | The same | Not measured | No |
| **Straight to Media Source** | 31 kB | 53 ms | Yes |

The second stays in the library, for a page that has its own hls.js. Both sit behind one small interface (`Player`).

## Keeping the element to the phone's time

Copying each part's speed to `playbackRate` was not built: the element would stay late for ever by each start and each underrun. It is
instead compared with where the phone says it should be, and plays a tenth faster from 0.15 s late until it is within 0.1 s. That one rule also
does the catching up. The 0.1 s is left on purpose, since Chromium stops with about that much still buffered.

Each tap opens a new `MediaSource`, whose timeline starts at 0. It was open before the first part was whole in all of eight traced taps,
so keeping one source and seeking in it was not tried.

## Chromium's sound buffer

All paths were held until the element ran dry, and then let go, five times in one viewing. The table has the longest time between two pictures, in ms.

| | 1st | 2nd | 3rd | 4th | 5th |
|---|---|---|---|---|---|
| Nothing done | 56 | 542 | 1,082 | 1,998 | 67 |
| **A seek of 2 ms at each `waiting` event** | 100 | 65 | 68 | 42 | 55 |

Chromium doubles the buffer at each underrun, and a seek resets it. The 67 probably follows the player's own jump at 2 s late, which is a seek too.

## Init segments

A tap takes one round trip only if the init segment is on the phone. The page fetches those of the first eight cameras, up to its granted rung, one camera
for each segment that plays. A replay's is fetched at the tap, beside the video: a whole hall would otherwise fetch six at each goal. Putting the init
segment's digest in each part's header would let takes share them, and a phone would then fetch each rung's once an evening. That is not built.

## Two languages

`lab/tsgen` reads the Go source, and prints the constants and each message's layout. Having the Go coder describe itself at run time would have put
a third mode into the product, for the sake of a build step.

The rules are still ported by hand, and held to the Go by vectors (`lab/vectors`). A wrong guess: links that each fail at random seemed enough. Coverage
showed that they never reached the rules for leaving a stalled segment, for dropping one that is too far ahead, or for a part that two links spoil, since some link
always helped. The evenings now also hold up one part at every link at once. One function could not be copied: a take's age in nanoseconds is beyond JavaScript's exact
numbers, so the port counts back from the newest segment.

## Measuring

Every figure is from a shared machine with a load of 35 to 70 on 32 cores. [The players' page](../docs/players.md#delay) has them. Runs in which ffmpeg could
not keep up say nothing of the player, and are why the clock was encoded at one rung:

| Rungs encoded | Load | Behind the camera, at the least setting |
|---|---|---|
| 6 | About 100 | Up to a minute |
| 6 | 70 | 7 to 10 s, growing |
| 2 | 70 | 0.9 s at first, and up to 3.2 s |
| 1 | 180 | 1.3 to 2.1 s |

A run of 20 taps on cores with no idle time had a median of 130 ms, and a worst of 287 ms.
