# D14: a link began a segment above the lowest rung after its plan had expired

## How it showed

A phone's socket was full while the plan expired. A second later the link sent it a whole segment at rung 1. That breaks promise 4.

## Cause

The plan was checked when a piece joined the queue, and not when it left.

## Fix

One rule, `Path.lacksPlanFor`, is applied at both times. [H11](bug-h11-stock-player-left-hanging.md) says what it does for a stock player.

## Cost

None.

## Tests

`TestBugAQueuedSegmentIsNotBegunAboveTheLowestRungOnceThePlanHasExpired`.
