# H2: a slow relay that answered its probes was never left

## How it showed

Below a link that passed on a part every 0.7 s, fans of healthy links lost 8 s in 30.

## Cause

The second that a working parent was allowed began again with each part.

## Fix

The allowance is for the whole segment: a parent is left once that is 1 s behind its playing time. One that was left gets only 200 ms the next time, until it has brought a part before an origin, or a whole segment.
Links can afford to leave so readily since [detours no longer harm the tree](h1-stampede-at-the-origins.md).

## Cost

The first tap below a slow parent can still wait 1 s. A stolen parent can have that again after each segment that it sends promptly.

## Attacked

An independent review found that the links below a slow relay took over 5 s to recover from a long stop of the origins. That is mended, and told under [H1](h1-stampede-at-the-origins.md#attacked).

## Tests

`TestAParentThatSaysItIsWorkingCannotStretchASegment`, which a merge had lost, and `TestAParentThatSaysItIsWorkingIsLeftAfterASecond`, which now has parents that send slowly.
`TestASlowParentThatAnswersItsProbesIsLeft` and `TestALinkThatRelaysSlowlyStallsNoFanOfTheOthers` have real sockets.
