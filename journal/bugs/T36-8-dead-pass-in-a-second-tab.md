# T36-8: a desk kept the pass of a session that another tab had ended

Found by an independent test of [the desk's failover](n-desk-1-goal-lost-with-its-controller.md). When its controller died, the others answered 401.

## Cause

The page asked for the pass once.

## Fix and cost

It asks every 2 s.

## Test

`TestAGoalOutlivesTheConsolesController`
