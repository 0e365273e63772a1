# N-origins-9: a source that drops before ffmpeg has caught up stays dated too late

**This is open.**

## How it showed

It is what [N-origins-7](bug-n-origins-7-first-seconds.md) left. In virtual time, a camera films 2.4 s and hangs up, and ffmpeg then encodes that at twice the speed of filming.
Those pictures are dated 1.2 s late. Once the camera has returned and filmed 8 s, links list that date as final. A change of angle over them is then off by as much, until they leave the window, and a replay of them is for good.
The footage before and after has dates of its own. It has not been run with a real ffmpeg.

## Cause

A picture is dated by when it leaves ffmpeg, and none of this source's left on time. A take can say only that its newest date is in doubt, and the camera's return brings a newer one.

## What was tried

- **Guess the delay.** If the last part was still gaining on the clock, date the source by its first part, less the 2.5 s of ffmpeg's probe. That mended the source of 2.4 s.
  But one of 1 s was then 1.4 s early, where it had been 0.5 s late, and one with a backlog of its own was still 1 s late.
- **Stay provisional.** After such a source, put the next one's `final_at` off until that footage has left the window. No list then gave the wrong date as final, but the camera's good footage had no `dates` either, for over 30 s.
  A replay's dates were as wrong as before, and a cut waits for only 10 s. By reading, the page would also have gone by the late date, since it doubts only the last.

Neither was kept. Nor can any other rule in the dater give the right date: the test's last two sources were filmed 1 s apart, and their parts leave ffmpeg at the very same instants.

## What is left to try

Such footage can only be undated, or not be sent.

- A date could say that it is in doubt, so that a change of angle, the desk and a cut all take its seqs for undated. That changes the messages between nodes, saved replays, the list of feeds and both players. It has not been tried.
- The encoder could keep a source's parts until it keeps pace, and discard those of one that never does. Keeping them was tried for N-origins-7, and lengthened the stall at an encoder's restart to as much as 4.9 s.

## Tests

`TestBugASourceThatDropsBeforeFfmpegCatchesUpIsNotMisdated` is marked as expected to fail. It allows the right date or none.

`viewer.Across` was run both ways on a link's lists, after every part, for a camera that came once and for five that dropped and returned. While the camera was provisional, it always started as a tap would.
After that, it was over 100 ms off only with the source of 2.4 s.
