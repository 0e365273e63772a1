# N-supply-9: a link that hears no origin lowers a fan to whom it could send the higher rung

## How it showed

In virtual time, a link that heard no origin but still got video, as it can get a replay from its parent, sent a whole segment of rung 2 in time. It told the phone all the same to begin no more above the lowest.
A fan with no other link has that rung until the next tap, or until an origin is heard.

## Cause

The mend of [N-check-5](bug-n-check-5-cached-replay-stalls.md) takes any higher rung that such a link lacks for one that will not come (`wishes.uncached`).

## What was tried

No fix. The link could first give its parent time to answer. Fans whose rung will not come would then turn to the cached one that much later.

## Cost

None.

## Tests

`TestBugALinkThatHearsNoOriginOffersTheRungsThatItsParentBrings` is marked as expected to fail.
