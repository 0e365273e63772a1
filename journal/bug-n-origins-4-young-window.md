# N-origins-4: a seek skipped the oldest footage of an origin whose window was not yet full

## How it showed

In an independent review of [N-check-6](bug-n-check-6-seek-skips-a-gap.md), in virtual time. One origin had held a camera for four seqs. The other lacked three of them, and was the first to state
the next front. A seek to the oldest of the four began 3 s late in the picture.

## Cause

A dissent counted only for as many seqs as it held, back from the best statement's front, as if its window were full and moved on with each seq. The window of an origin that has restarted grows instead.

## Fix

A window is taken to be as long as the longer of the two statements shows.

## What is left

If neither window is full, as in a camera's first moments, no statement shows how long a window is. While the origin that lacks them is a seq ahead, a seek to the other's oldest two seqs
is still moved past them. Statements would have to carry the window's length, which was not built. To count all of a dissent is what stalled fans at the window's edge in N-check-6.

## Cost

None beyond a dissent's own.

## Tests

`TestBugASeekFindsFootageThatOnlyARestartedOriginHolds` fails without the fix. `TestBugASeekFindsTheOldestFootageOfTwoYoungWindows` is marked as expected to fail.
