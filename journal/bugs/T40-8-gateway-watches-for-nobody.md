# T40-8: the gateway went on fetching a replay for nobody

Found by an independent test of the mends to the clients. That followed a refusal that passed.

## Cause

It dropped the viewing, and did not tell the viewer.

## Fix and cost

One function does both.

## Test

The case that showed it. The tree has none of its own yet.
