# N-phone-8: one link can keep a feed's name from passing to a take of a lower order

## How it showed

A second encoder stops, and the name goes back to the first, whose origin never heard of the second. One link is well. The other lies, or is cut off from the origins, and the viewing waits.

## Cause

Since [N-phone-2](n-phone-2-old-footage-in-a-break.md), such a take gets the name only if no link says otherwise. To the phone, a link that objects to the true take looks just like one that objects to old footage.

## Fix

Statements have [a time](n-phone-10-old-footage-goes-on.md). The first encoder's take gets the name once it has been filmed 6 s later than the second's, whatever any link says.

## Cost

None of its own.

## Attacked

An independent review read the fix, and did not break it. Its test does not depend on how old takes are dated.

## Tests

`TestOneLinkCannotKeepTheNameFromComingBackToAnEarlierEncoder`.
