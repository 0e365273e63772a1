# ffmpeg encodes, and Kestrel cuts the segments

**Problem.** Every rung must be cut at the same frame, and a camera that drops and returns, perhaps as another camera,
must not break a player. ffmpeg's own segmenters start again from time 0 with new headers each time they are run.

**Choice.** ffmpeg writes all rungs and one sound track into a single stream, with everything that a header depends on
fixed. The camera package takes 60 frames of each rung, and stamps them itself: seq N is the time from 2N to 2N+2
seconds. So there are no discontinuities for players to handle, a replay is the same bytes with two numbers changed,
and a clip on a loop needs no ffmpeg. Sound is encoded once, and a constant frame of silence stands in when it is
missing: one cannot ask a camera that has not yet called whether it will have sound.

On a 25-frame, anamorphic source with a flash and a beep each second, the two stayed within 4 ms over 12 s. Real
footage (`cockatoo.mp4`) came out at 0.81 to 1.02 times nominal, the test pattern at 0.93 to 1.03, and a nearly black
picture at 0.01 to 0.06.

**A wrong guess: `-tune zerolatency` as it comes.** Its sliced threads make ffmpeg 5 encode the rungs one after another.
Eight seconds of that footage into the six rungs, on 14 cores that other work kept full, so only the ratios mean much:

| | Wall time | CPU time |
|---|---|---|
| `veryfast`, sliced threads | 30 s | 60 s |
| **`veryfast`, three frame threads a rung** | 15 s | 54 s |
| `superfast` | 18 s | 43 s |
| `ultrafast` (chosen where a camera has under 12 cores) | 14 s | 25 s |

Frame threads hold back two frames, 67 ms.

**Seqs.** A process starts at the Unix time over 2, or after the origins' newest if that is later, so it needs no state
and never reuses a seq. While it runs, a camera's return takes the very next seq, since stock players dislike gaps.

**A starved encoder lost the end of an SRT push.** The test of pushed feeds failed once among all the others, with one
segment where 5 s had been sent. ffmpeg reads and encodes on one thread, and SRT discards what is unread when the camera
hangs up. With six copies of the test and twelve busy loops on one core, 12 of 12 failed. With a queue on the input,
which gives ffmpeg a thread to read on, 12 of 12 passed. SRT's `tlpktdrop=0` on top of that made no difference.
