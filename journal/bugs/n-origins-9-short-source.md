# N-origins-9: a source that drops before ffmpeg has caught up stays dated too late

## How it showed

It is what [N-origins-7](n-origins-7-first-seconds.md) left. In virtual time, a camera films 2.4 s and hangs up, and ffmpeg then encodes that at twice the speed of filming.
Those pictures are dated 1.2 s late. Once the camera has returned and filmed 8 s, links list that date as final. A change of angle over them is then off by as much, until they leave the window, and a replay of them is for good.
The footage before and after has dates of its own. The review below ran it with a real ffmpeg.

## Cause

A picture is dated by when it leaves ffmpeg, and none of this source's left on time. A take can say only that its newest date is in doubt, and the camera's return brings a newer one.

## What was tried

- **Guess the delay.** If the last part was still gaining on the clock, date the source by its first part, less the 2.5 s of ffmpeg's probe. That mended the source of 2.4 s.
  But one of 1 s was then 1.4 s early, where it had been 0.5 s late, and one with a backlog of its own was still 1 s late.
- **Stay provisional.** After such a source, put the next one's `final_at` off until that footage has left the window. No list then gave the wrong date as final, but the camera's good footage had no `dates` either, for over 30 s.
  A replay's dates were as wrong as before, and a cut waits for only 10 s. By reading, the page would also have gone by the late date, since it doubts only the last.

Neither was kept. Nor can any other rule in the dater give the right date: the test's last two sources were filmed 1 s apart, and their parts leave ffmpeg at the very same instants.

## Fix

Such footage is undated. A date whose `Filmed` is `media.Undated`, which is 1, says so for the seqs up to the next date. It is valid in every message and file, and holds in a `Merge`, since the earliest does.
The dater gives it when a source drops while its date is provisional, if its last five parts gained a tenth of their length on the clock, or it had only one.
A source whose burst had plainly ended keeps its date: its last part took 100 ms or more to come, and three times as long as the others. Both guesses have [since been taken out](n-origins-10-seems-caught-up.md).

`FilmedAt` is 0 there, and `MediaTime` passes over those seqs as over a drop. `Across` and the page's `across` start as a tap would, and the desk hides the picture.
A cut goes by the dated pictures of its footage. One by seconds alone, which waits for other cameras, is pinned to its seqs if either end is undated, since marks could not stand for them.

## Cost and limits

- No layout changes, but a player that does not know the value takes it for 1970.
- Undated footage has no other angles, and cannot be found by marks. A short source whose date was nearly right may lose it.
- Pace is all that the dater can see. A source that is behind, and gains less than a tenth in its last second or stalls before its last part, kept a late date. That is [N-origins-10](n-origins-10-seems-caught-up.md).

## Tests

`TestASourceThatDropsBeforeFfmpegCatchesUpIsNotMisdated` failed before. `TestMarksPassOverUndatedFootage`, `TestACutKeepsFootageThatLosesItsDate`,
`TestAcrossUndatedSeqs` and `dates.test.ts` cover the rest. The desk's change has not been seen in a browser.

## Review

An independent review pushed sources of 1 to 5 s through a real ffmpeg, on a busy machine. Four of five were undated, that of 5 s too, so the cost is not rare among short sources. It found two faults.

- The source of 2 s stayed about 2 s late. It ended with a whole segment, so no part was left to take its last date to the origins until the camera returned. Now that segment is put again, with the date. `TestOriginsHearThatASourceIsUndatedThoughItEndsWithAWholeSegment`
- A cut did not name a camera that was undated for the play and had returned, nor any camera if its lead was all undated. Now it does. `TestACutNamesTheAnglesThatItLacksForWantOfDates`
