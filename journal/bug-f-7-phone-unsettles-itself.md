# F-7: a phone unsettles itself

## How it showed

Fans whose second path faded long ago play segments two rungs under their fair one, with seconds in hand.

## Cause

Each hang-up on that path counts as news, and lifts the phone's floor for 8 s. The link also forgets the path's rate 2 s after a hang-up.

## What was tried

This is open. Letting only taps and moves unsettle a phone, with a link that remembers a path for 32 s, took the test's 40 such segments to none, and left one wait in three runs.
It has not been ported to the browser's phone, nor tried when a path is truly lost.

## Cost

None.

## Tests

`TestBugAPathThatFadedLongAgoDoesNotUnsettleAPhone` is expected to fail.
