# Screens near the camera

**The problem.** At its least delay the page was 0.85 s behind the camera, and neighbours' screens settled 0.6 s apart. Through the gateway hls.js was 3 to 4 s behind, and over 7 s when a camera was reopened.
[The phone](on-schedule.md) now says rightly when each part plays. This is about the players that follow it.

All figures are of `make delay`: a clock in the picture, read in headless Chromium. It had four cores of a machine whose load was 35 to 180, with simulations at idle priority on the same cores. **None was taken on an idle machine.**

## Media Source is enough

WebCodecs was not built. With sound, Chromium ran dry with 0.04 s left, and needed about 0.2 s to start. A feed at 0.3 s has 0.25 s in hand, so the browser's own share fell from about 75 ms to about a frame.

| The element's rule | |
|---|---|
| A tenth faster from 0.15 s late until 0.1, and never slower | As it was. It rests anywhere up to 0.15 s late |
| Copy each part's pace to `playbackRate` | Not built: twenty changes a second, and it never makes up a start |
| **A schedule of each part's own time, and three speeds** | A tenth either way from 28 ms off until 10. A live viewing over 50 ms off takes 1.3, so a tap's 0.1 s is made up in 0.5 to 0.8 s |

A loudspeaker's own delay may need more in hand than the feed leaves. **A wrong guess:** that what is left at an underrun tells how much. On a busy page parts arrive before the event does, and one hiccup then kept a screen 0.2 s back for good.
Each underrun now adds 50 ms, which is forgotten after a time that doubles.

Ten screens on the four cores, furthest apart:

| | At 0.3 s | At 2.5 s |
|---|---|---|
| Corrected from 40 ms off, with the first rule for underruns | 150 to 183 ms | 100 ms |
| As it is | 83 to 133 ms | Nine within 83 ms. The tenth began 2 s behind while another test shared the cores, and was still catching up |

## A tap's first picture

At 300 Mbit/s a tap on a feed at 0.3 s spent 12 to 25 ms until its click, 20 to 100 ms on receiving, 20 to 70 ms on decoding the hidden pictures, and a frame or two on showing. The aim of 0.1 s is met by about half of the taps.

| | Each by itself |
|---|---|
| Append a segment's waiting parts in one call | 30 to 45 appends took as many ms. One takes 2 |
| Have WebCrypto check signatures ahead | About 0.15 ms each, against 2.3. A tap brings up to 80. Worked out from a profile, and not timed end to end |
| Show the key frame while the rest is decoded | Not built. It is up to 2 s old, and would only flatter the figure |

**A wrong guess:** that a live change of camera could be a plain tap, since that lands at the delay (7ae1ade8). A tap that misses its 55 ms shows what it has, up to 2 s back, where quick seeks lost 0.6 s.
A test showed 1.9 s, though in a build whose taps by mistake never waited.
So it is still a seek, which skips whatever is over 0.5 s late. Only feeds under 0.6 s, which land a second time, and feeds of different delays change by a tap.

## The gateway

| | hls.js |
|---|---|
| Whole segments, listed as they begin | As it was: 3.1 to 4.0 s behind the camera, and over 7 s when reopened |
| Parts, with `PART-HOLD-BACK` alone | Not built. It counts from the playlist's end, which is late while a link sends just in time |
| **Parts, and `EXT-X-START` at the picture that the viewer is playing** | 0.3 to 0.4 s behind the page at the median, also when reopened. In 24 openings one was 1.2 s, a new gateway's first, and the rest under 0.5. An earlier 12 had 0.62 and 0.72 |

- **Links send in bursts**, up to 1.6 s apart. hls.js gives a reload up after that long, and quits if three time out together. Answering an unchanged playlist sooner only made it rest for a second, and stall. So the gateway lists a part 1.2 s before it plays, and keeps the rest.
  An edge still holds a reload for 6 s, so a camera's drop may end an hls.js that plays a sound and captions there. That was not tried.
- **hls.js stood for good** when it left a sound that was inside MPEG-TS parts, since it loads those again. Its first sound is now a rendition, made of the viewer's own bytes.
- **A rendition's parts of 50 ms came too slowly.** hls.js loads them one after the other, each by way of an edge. After a change of sound it was 1.2 to 2.8 s behind the page, and once stood for good. With a choice of tracks the gateway now lists parts of 200 ms, and it was 0.3 to 0.4 s behind.
- **Players with no low-latency HLS** would lose up to 2 s to a playlist of whole segments, so they keep the old one, by their `User-Agent`.
- A first playlist waits for a whole segment, which took up to 1.8 s at 0.3 s. A segment marked as a gap would spare that, but gives a 404 to any player that does not know the tag.

**On the edges**, parts of 50 ms made playlists of 10 kB, twenty times a second. hls.js was 8 s behind and then stopped. Edges now list parts of 200 ms, and it is 1.2 s behind.
The allowance for side tracks covered one playlist, where a sound and captions need two. That may have been N-tracks-1, whose take has parts of 100 ms.

## Several angles

| | |
|---|---|
| The encoder makes a mosaic | One decoder and one share. But fans cannot pick the angles, and every replay would need one too |
| Several viewings on one connection | A new protocol, and a second way of scheduling |
| **A viewer for each angle, on one ticket** | A link already keeps one account for a ticket's four paths, so the share is enforced where it was |

Feeds may have different delays, so the angles are held together by capture times, to the one that is furthest behind. Four cameras settled 5 to 46 ms apart, and a replay's three under 20. In their first second they may be over 0.1 s apart.
The four took 835 kbit/s with headers on a grant of 800.
