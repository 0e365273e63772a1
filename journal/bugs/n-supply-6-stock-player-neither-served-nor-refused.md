# N-supply-6: a stock player that waited was neither served nor refused while the plan was late

## How it showed

In an independent review of [F-O](f-o-overload.md)'s mends, an overloaded link with no plan took a waiting player's request, and sent it nothing.

## Cause

A fan who waits goes on waiting when the plan lapses, but a player's requests were judged by the plan alone.

## Fix

`Link.Standing` says that the fan waits, so the player is refused and steered to a neighbour, as it is under a plan.

## Cost

None.

## Tests

`TestAStockPlayerThatWaitsIsToldSoThoughThePlanIsLate`.
