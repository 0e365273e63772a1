# N-phone-6: after the origins had restarted in turn, an old take outranked the camera's

## How it showed

By reading, and then in a test of the catalog. A second encoder has a feed's name for a while, and the name comes back to the first. Later the origins restart one after the other.
The second encoder's old statements then had the higher order, so a stolen link could have shown its footage as live, beside an honest link.

## Cause

An origin raises a take's order above its rivals' only in memory. After a restart the floor was the take's time of declaration, which an origin that learns of it from its peer copies.

## Fix

This has since been replaced by [a time in each statement](n-phone-10-old-footage-goes-on.md), which has none of its cost.

The take that has the name, and has been filmed since an origin started, has that origin's starting time for a floor too.

## Cost

An origin that starts with its clock far ahead gives the take on the air a high order. If it is down when the encoder next restarts, phones follow the new take only after 6 s.

## Tests

`TestATakeOutranksItsOldRivalAfterTheOriginsRestart`.
