# N-supply-9: a link that hears no origin lowers a fan to whom it could send the higher rung

## How it showed

In virtual time, a link that heard no origin but still got video, as it can get a replay from its parent, sent a whole segment of rung 2 in time. It told the phone all the same to begin no more above the lowest.
A fan with no other link has that rung until the next tap, or until an origin is heard.

## Cause

The mend of [N-check-5](n-check-5-cached-replay-stalls.md) took any higher rung that such a link lacks for one that will not come (`wishes.uncached`).

## Fix

The link says so only once no part has come for 0.4 s of a higher rung that the phone has wished for. That time also runs before it finds that it hears no origin, so fans who were watching are turned no later than they were.

## Cost

A fan who taps while no origin is heard, and whose rung will not come, turns to the cached one 0.4 s later.

## Tests

`TestALinkThatHearsNoOriginOffersTheRungsThatItsParentBrings`.

## Attacked

An independent review found no fault, but the test still passed with the 0.4 s set to nothing. `TestALinkThatHearsNoOriginWaitsForItsParentButNotForLong` holds that time from both sides.
