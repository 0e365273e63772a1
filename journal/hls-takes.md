# HLS across takes

**The problem.** When an encoder restarts, a camera's short name comes to stand for a new take, whose seqs may start
anywhere. A stock player ignores media sequence numbers that it has passed, and content steering moves it between links,
which share no state.

| Option | Verdict |
|---|---|
| Number by the seq alone | A player waits until the new take has caught up, which may be hours. |
| Number by the time of publishing | Links would differ at the edges, and a clock can go back. Not built. |
| A discontinuity at every take | A link that has restarted cannot know the count, so even the built-in camera would split the links. Not built. |
| **Shift, with a discontinuity, only a take that goes back** | The built-in camera needs no state. Links that heard both takes agree on the rest. |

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
| **As it is** | 9, for good | At a restart ffmpeg stands for about 20 s. |
| Await a take whose dates agree with the last one's (`f4b1f678`) | 9 or 0, from run to run | The take never catches up. With no shift, the playlist stood for 14 s, until the standby had gone. |
| Resume a take where it was left, and end a shift with the first take that can do without (`b7307dfe`) | 5 for good, or back to 0 | Back at 0, a restarted edge still counts fewer discontinuities. hls.js stood for over 14 s at the last restart, and ffmpeg for 4 s in every 8. |

So no rule on one edge is enough. The origins would have to state each take's shift and count.
