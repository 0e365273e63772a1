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

The first figures were taken with the clock encoded at one rung, because at six ffmpeg did not keep up on a busy machine: at the least setting the screen was then
7 s to a minute behind at loads of 70 to 100, and 0.9 to 3.2 s with two rungs. A run of 20 taps on cores with no idle time had a median of 130 ms, and a worst of 287 ms.

These are all the runs since, in order. They have six rungs, and a clock laid over real footage (`cockatoo.mp4`, 720p), which is pushed by SRT. Taps are between two cameras
that loop the same footage. The screen was mostly at the 720p rung. The load is that of the whole machine, which has 32 cores. All but the first run had a raised priority.

| Cores | Busy | Load | `live_delay_s` | Camera to screen, s | Freezes at five kills of a link and the leader, ms | 21 taps: median and worst, ms |
|---|---|---|---|---|---|---|
| 10, shared | 70% | 65 | 0.6 | 0.90, **7.5, 24.1, 39.3** | | |
| 10, shared | 80% | 59 | 0.6 | **11.3, 15.2, 13.2, 3.0** | | |
| 10, shared | 49% | 46 | 2.5 | | | 50 and 59 |
| 10, shared | 69% | 31 | 0.6 | 0.98, **1.51, 2.59, 1.71, 1.28** | 34, 34, 172, 67, 67 | |
| 10, shared | 66% | 61 | 2.5 | 2.81, 2.82, 2.82, **7.8, 12.4** | 34, 34, 34, **366**, 34 | |
| 10, shared | 69% | 65 | 2.5 | 2.80, 2.86, 2.87, 2.27 | | |
| 6, set aside | 62% | 36 | 0.6 | **1.99**, 0.92, 0.94, 0.93 | | |
| 6, set aside | 51% | 43 | 0.6 | 0.92, 0.92, 0.92, 0.93, 0.94 | 34, 34, 67, 82, 67 | |
| 6, set aside | 61% | 53 | 2.5 | 2.57, 2.57, 2.57, 2.56, 2.57 | 33, 34, 34, 34, 34 | |
| 6, set aside | 65% | 51 | 2.5 | 2.77, 2.84, 2.85, 2.64 | | |
| 6, set aside | 41% | 31 | 2.5 | | | 48 and 63 |
| 6, set aside | 56% | 31 | 0.6 | 0.91, 0.94, 0.94, 0.94 | | |

Bold figures miss the aims: 3 s and a freeze of 0.3 s by default, 1.05 s and 1 s at the least setting, and 80 ms for a tap. The script is 31 kB compressed, against 50.

So six rungs cost no delay, given the processor time. The encoder takes under two cores, but ffmpeg 5 decodes and scales on one thread, which needs 0.4 of a core and waits for
its helpers at every frame. Alone on the shared cores, it took 9 and 11 s over 10 s of this footage. We take that to be why the delay grew there, and did not trace it.
Scaling each rung from the one above, on one thread, took a third less processor time in one trial. It was not adopted, since its cost in sharpness was not measured.

## What the page does, and its delay

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

### The fan page

Every edge serves it, and it loads nothing from anywhere else. A service worker keeps a copy, so a reload works while that edge is down. Put the address in a QR code. The page plays the venue file's first
camera that is on the air, without sound, shows replays as they are cut, and goes back to the camera when a replay ends, or it or the angle on the screen is withdrawn. It says when it is
offline, waiting for capacity or turned away, and which cameras are off the air. Paused, or hidden and silent, it gives its share back.

| The fan | And the page |
|---|---|
| Drags the scrubber | Goes back through the origins' window of a camera (`window_seconds`, 30 by default), or anywhere in a replay. While playing it goes to the nearest key frame, and while paused to the very frame. |
| Taps **Live** | Returns to the camera, from anywhere. The button is lit only while the picture moves, at most 4 s behind at the default `live_delay_s`. Otherwise the page shows how far behind it is. |
| Stays paused or slow until the instant leaves the window | Goes on from the oldest picture, and says how much it has skipped. |
| Taps the speed | Plays at a half, then a quarter, then in full, with no break and at the same rung. Slow motion is silent. |
| Pauses, or steps | Moves a frame at a time, either way. |
| Taps another camera, or a replay's angle | Shows the same instant, at the same speed, playing or paused. Many quick changes skip as much as is needed to stay live. A feed with no dates starts as after a tap. The old camera stays on while the date of either picture is provisional. |

The name, the two colours and the logo are the venue file's `name` and `brand`. Upright, every control for the picture is in the lowest third of the screen. In landscape a tap on the
picture hides the rest. Each control has a name and a state for a screen reader, which is also told of each new replay. A page fetches the small pictures of only the replays in view, one at a time.

`make page` works all of this in Chromium, and reads the instant off the screen from two cameras that film one clock. It also runs axe's checks of accessibility at four sizes.
A change of angle was never off by more than 0.04 s, and took 50 to 80 ms, or up to 0.2 s on an overloaded machine. [The journal](seeking.md) has the figures for a full house.

A camera that the fan has picked, or that has played, stays on the screen until the next tap, even while no link lists it.
One that goes off the air plays again when it returns. Before any has played, if links differ on which camera is first, the page tries each link's for 2 s. A replay that has given no picture 2 s
after its tap is left once no link lists it.

The page keeps the ticket for later visits. A new one replaces it once a link has accepted that. If the links refuse it, the page says so and uses the old one.

When a camera's encoder restarts, the page, the library and the gateway go on with the new take by themselves.
Its seqs and its picture size may differ.

The page appends each part straight to Media Source, or to `ManagedMediaSource` where that is what the browser has. It keeps the init
segments of the first eight cameras, so a tap on one takes a single round trip. A replay's is fetched beside its first part.

The page is two files, of which the script is 35 kB compressed, and its HTML preloads the venue and the list of feeds. So once the script has come, it dials with the first
camera's tap in the handshake, and video starts to arrive three round trips later.

On a shared link the page has one path, and follows its edge. Where links have addresses of their own, it starts with the one that it came from and that link's neighbours in the venue file, so list the links in their
order round the hall. When one has been of no use for 2 s, it probes the others, nearest first.

### Delay

Headless Chromium at phone size, in the hall of `make up`, over TLS and shaped paths with no added round trip. The video was real footage, at all six rungs.
A tap on a camera showed its first frame after 48 ms at the median, and 41 to 63 ms in all (21 taps).

For the rest a clock was laid over the footage, pushed by SRT with the settings for least delay, encoded as it came, and read off the screen.
The encoder, the hall and the browser had six cores, which were 51 to 65% busy.

| | `live_delay_s` 2.5, the default | 0.6, the least |
|---|---|---|
| Camera to screen, 25 s or more after a tap | 2.56 to 2.85 s, in 9 readings | 0.91 to 0.94 s in 12 readings, and 1.99 s in one |
| The same, in the second after a tap | 2.6 to 3.4 s | 0.9 to 4.0 s |
| The longest time between two pictures when a link and the leader are killed, five times in a row | 34 ms | 82 ms |

Pictures are 33 ms apart, so the kills barely show. A killed link's connections close at once; one that hangs was not measured here. A viewing starts at a key frame, up
to 2 s further back than its aim, and catches up within about 20 s. The one that read 1.99 s had begun 4.0 s back, just after its camera had started.

**The encoder needs cores of its own.** Where it shared them with compilers and tests, screens were up to 39 s behind the camera, and one freeze took 0.37 s.
[The journal](media-source.md#measuring) has every run. To measure again, with a video of your own:

```sh
go test ./lab/demo -run '^$' -bench . -benchtime 5x -timeout 0 -live-delay 0.6 -footage "$PWD/match.mp4"
```

## Room in the script

The fan page's script stood at 49,999 of its 50,000 compressed bytes. A fifth of it was `@noble/curves`, a library for any curve, of which the page needs one.

| | Bytes saved | |
|---|---|---|
| Load the panel of links on demand | 540 | Not kept (d80fddf5) |
| **`@noble/ed25519`, by the same author** | 5,350 | A check takes 2.3 to 2.8 ms in Node, against 2.1 to 2.5. The first check and signature together take 53 to 60 ms, against 86 to 104. |
