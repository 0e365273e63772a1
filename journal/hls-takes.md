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

Another tester then found two standbys that were still shifted, for good:

- One that was slow to start. A take that films each seq within 6 s of when the last one did is now awaited.
- One that was paused for 10 s. Waiting by the dates did nothing for it, since it never catches up: the shift stayed 9, and ffmpeg stood for about 20 s at a restart.
  Now a take that returns goes on from where it was left, which halves the shift, and a shift ends with the first take that can do without it.

An edge that restarts *during* a shifted take still differs from the others, and one that restarts afterwards counts fewer discontinuities. Only the origins could tell it either.
