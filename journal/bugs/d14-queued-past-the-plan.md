# D14: a link began a segment above the lowest rung after its plan had expired

## How it showed

A phone's socket was full while the plan expired. A second later the link sent it a whole segment at rung 1. That breaks promise 4.

## Cause

The plan was checked when a piece joined the queue, and not when it left.

## Fix

One rule, `Path.lacksPlanFor`, is applied at both times. [H11](h11-stock-player-left-hanging.md) says what it does for a stock player.

## Cost

None.

## Tests

`TestAQueuedSegmentIsNotBegunAboveTheLowestRungOnceThePlanHasExpired`.

## Attacked

An independent review read the rule for a way round it. A stock player that picks its rung, or asks twice for one key frame, still gets a higher rung that was
accepted before the plan expired, which H11 needs. The test fails with the check on sending taken out.
