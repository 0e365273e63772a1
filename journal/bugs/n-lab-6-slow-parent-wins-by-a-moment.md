# N-lab-6: a slow relay that beat the origin by a moment got its whole second again

## How it showed

`TestASlowParentThatAnswersItsProbesIsLeft/400ms` failed once on busy cores: a segment took 3.2 s, where it takes 1.8.

## Cause

It was the product's. A parent is left once a segment is 1 s behind, but stays subscribed, and the link goes back to it if it brings the next part before the origin does. Going back forgot how far behind it was.
With a part every 0.4 s, the parent is left at 1.6 s, just as its fourth part is due. If that part won the race, the link waited until 3.2 s. A stolen parent could aim for that moment, and have a second for each part.

## Fix

A link that goes back to its parent counts on from how far the segment is behind. A parent that has caught up loses nothing by that, and one that is still slow is left again as soon as a part is late.

## Cost

While the origins themselves are behind, a link may ask them again sooner. The sixty links still recover from each fault of the origins within their limits.

## Tests

`TestAParentThatJustBeatsTheOriginGetsNoNewSecond`, in virtual time.

## Attacked

An independent review read it, and found no fault. A parent that wins the race is still trusted anew, but that gives it no more than the second for each segment that any parent has. The test fails without the fix.
