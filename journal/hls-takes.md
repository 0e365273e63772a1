# HLS across takes

**The problem.** When an encoder restarts, a camera's short name comes to stand for a new take, whose seqs may start
anywhere. A stock player ignores media sequence numbers that it has passed, and content steering moves it between links,
which share no state.

| Option | Verdict |
|---|---|
| Number by the seq alone | A player waits until the new take has caught up, which may be hours. |
| Number by the time of publishing | Links would differ at the edges, and a clock can go back. Not built. |
| A discontinuity at every take | A link that has restarted cannot know the count, so even the built-in camera would split the links. Not built. |
| Each edge shifts, with a discontinuity, only a take that goes back (`216fc1de`) | The built-in camera needs no state. Links that heard both takes agree on the rest. |

Each link follows every camera whether or not it has a stock player, or a steered player would meet a link with no history.

We played the real playlists, over a stand-in for the cache, for 32 s with one change of take:

| New take | hls.js 1.7 in Chromium | ffmpeg 5.1 |
|---|---|---|
| Forward, one seq missing | Stalls at the hole, skips it and plays on | Decodes on |
| The same, at another picture size | The same, at the new size | Garbled: it skips a second init segment |
| From 0 | Plays on, with no error | Decodes on, and warns that time has gone back |
| The same, at another picture size | Plays on at the new size, with no error | Garbled |

Steering during a change of take was not tried with a real player.

## A standby encoder

"The built-in camera needs no state" was wrong for two that run side by side, as a tester found. When the standby stopped, the first take's listing reached
back into seqs that the standby had used. That counted as going back, so the numbers were shifted by 2. An edge that restarted later had no shift, and ffmpeg and hls.js stood for 4 s.

Now a take is shifted only if its *newest* seq is one that the last take had finished. Seqs that both have are listed once. In the tester's run all three edges
then agree through their restarts, at which no player stands, and hls.js is 5.7 s behind the camera and not 8.

A standby that is paused for 10 s, or slow to start, really is behind, and is still shifted (T29-2, found by another tester). Two cures lost, in one or two runs each:

| After a pause of 10 s | Shift | Result |
|---|---|---|
| Each edge shifts | 9, for good | At a restart ffmpeg stands for about 20 s. |
| Await a take whose dates agree with the last one's (`f4b1f678`) | 9 or 0, from run to run | The take never catches up. With no shift, the playlist stood for 14 s, until the standby had gone. |
| Resume a take where it was left, and end a shift with the first take that can do without (`b7307dfe`) | 5 for good, or back to 0 | Back at 0, a restarted edge still counts fewer discontinuities. hls.js stood for over 14 s at the last restart, and ffmpeg for 4 s in every 8. |

So no rule on one edge is enough.

## The origins state the shift

A third tester restarted another maker's encoder from seq 0, and then the edges. The number went from 1825 to 23, and ffmpeg stood for good (T34-5).

| Option | Verdict |
|---|---|
| Origins refuse a take that is behind | An encoder that follows the API would be off the air for every phone, for the sake of stock players. Not built. |
| Origins renumber the seqs, and move the time stamps | Two that chose differently would sign two contents under one name. Not built. |
| **Origins state a shift, and a count of discontinuities, in the take's description** | They need not agree: the greater holds, on every node. Encoders and video do not change. |

A new take inherits the feed's shift, since its time stamps go on from the last one's. A standby is told each shift ahead, because an edge may give it the name a moment before an origin does.

Each origin saves how far the numbers have got, at a change of take and every 20 s, and skips 20 numbers if a take goes back just after its restart. Reckoning by the clock would need no regular write, but would shift the built-in encoder whenever that was a seq ahead of the clock.

Edges also [give the numbers back](bugs/T48-3-returning-origin-renumbers.md) to an origin that starts.

**Costs.** One small write every 20 s. If every origin is of v0.5.2, or forgets and hears no edge in its first 30 s, a take that goes back is not shifted. Edges then follow it after 6 s, and open players stand.
