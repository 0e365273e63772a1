# S12: a phone that claimed slow motion could burst and fetch by two rungs more

## How it showed

At a quarter speed a rung costs the plan a quarter of its bitrate, so what is left over can buy such a viewer two rungs more than its neighbours. A link then let it
burst, and make the link fetch, by that rung's whole bitrate: three times what a neighbour could.

## Cause

No link can check a phone's speed, and two of its limits went by the granted rung, which the claim raises.

## Fix

All of a viewer's limits go by the rate that the plan has set aside for it, which the claim lowers. The plan is unchanged: the higher rung is fair to a fan who does play slowly,
and is paid for in time.

## Cost

A fan at a quarter speed can make a link fetch one segment of its rung every 2 s, after a burst of three. It plays one every 8 s.

## Tests

`TestAClaimOfSlowMotionEarnsNoMoreFetchesOrBurst`.

## Attacked

An independent review worked out what an honest phone in slow motion may still fetch: four times what it plays, and three segments at once at a quarter speed.
Scrubbing faster than that, over video that the link does not hold, waits. That was not run. The test fails if the limits go by the rung again.
