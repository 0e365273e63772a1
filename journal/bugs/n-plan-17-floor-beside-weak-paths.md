# N-plan-17: a floor is two rungs under fair where most paths are weak

**This is open.** Found by simulating ordinary evenings with paths a fifth as strong: 2 of 42 had one or two such segments, with no fault near.

## Cause

A grant is [tight](f-c-thin-paths.md) if its links might raise all their viewers to the next rung, with their splits kept in proportion. That counts viewers who could never take so much, since their paths are weak and their other links full.
So a link with room seems to have none, and a fan whose base is one under fair may go one lower.

## What was tried

Counting no viewer beyond what its path could bring mended one of the two evenings. The other still broke, and the slowest 1% of both waited 0.7 to 0.8 s in place of 0.5 s. It was not taken.

## Test

`TestViewersWhomAnotherLinkHoldsBackLowerNobodysFloor` is expected to fail.
