# N-origins-4: a seek skipped the oldest footage of an origin whose window was not yet full

## How it showed

In an independent review of [N-check-6](n-check-6-seek-skips-a-gap.md), in virtual time. One origin had held a camera for four seqs. The other lacked three of them, and was the first to state
the next front. A seek to the oldest of the four began 3 s late in the picture.

## Cause

A dissent counted only for as many seqs as it held, back from the best statement's front, as if its window were full and moved on with each seq. The window of an origin that has restarted grows instead.

## Fix

At first a window was taken to be as long as the longer of the two statements shows. But if neither is full, as in a camera's first moments, neither shows it. So a statement now says how many seqs its origin keeps,
in four bytes that were spare. An origin whose window is cut short by `window_mb` states that shorter length, or a dissent would seem to hold footage that has left, which stalled fans in N-check-6.

## Cost

None beyond a dissent's own. Statements are as long as before.

## Tests

`TestASeekFindsFootageThatOnlyARestartedOriginHolds`, `TestASeekFindsTheOldestFootageOfTwoYoungWindows` and `TestAnOriginStatesHowLongItsWindowIs`.

## Attacked

An independent review read the change, and found no fault. The test of two young windows fails if the stated length is ignored.
