# N-origins-6: in a long window, footage from before a drop was given the wrong date

## How it showed

By reading, while mending [N-origins-5](n-origins-5-provisional-date.md), and then in virtual time. A camera dropped for 7 s, and then got 16 more dates. The footage from before the drop was still in the window,
and was now dated 7 s late. So a cut of it had another moment than was marked, and its angles were out of step. The default window of 15 seqs is too short for that.

## Cause

A take keeps its newest 16 dates, and the first of them dates all that is older.

## Fix

An origin remembers the dates that a camera's description has lost, while their footage is in the window. Footage that the rest would misdate by over 50 ms leaves the window.
To keep a date for each of up to 300 seqs would instead have sent every page a list of that length with each change.

## Cost

With `window_seconds` over 30, a camera that drops again and again, or whose encoder is short of processor time, can have a shorter window, but never under 30 s for that reason.

## Tests

`TestFootageThatHasLostItsDateIsNotOfferedUnderAnother`.

## Attacked

An independent review found that a cut which was settled just before its footage left was still made, with the wrong date. It now gets the dates that the origin remembers: `TestFootageThatLeavesDuringACutKeepsItsDate`.
No confirmed replay is touched, since it has its own copy of the footage and of the dates.

A second review found that such a replay still lost its first date if it had more than 16, and so began 7 s off. A cut now leaves out the dates that differ least from what those before them say:
`TestACutWithTooManyDatesLosesThoseThatMatterLeast`.
