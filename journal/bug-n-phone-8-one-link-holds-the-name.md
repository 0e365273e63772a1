# N-phone-8: one link can keep a feed's name from passing to a take of a lower order

## How it showed

A second encoder stops, and the name goes back to the first, whose origin never heard of the second. One link is well. The other lies, or is cut off from the origins, and the viewing waits.

## Cause

Since [N-phone-2](bug-n-phone-2-old-footage-in-a-break.md), such a take gets the name only if no link says otherwise. To the phone, a link that objects to the true take looks just like one that objects to old footage.

## What was tried

It is open. Going by one link's word is N-phone-2 again, which is worse: it shows wrong video, and needs only a break in the camera's.
Ignoring a link that says it has no supply would let a liar fill every outage of the origins. A fix needs the origin to hear of the rival's order, as in [N-phone-7](bug-n-phone-7-clocks-set-back.md), and none was built.

## Cost

None.

## Tests

`TestBugOneLinkCannotKeepTheNameFromComingBackToAnEarlierEncoder`, which is marked as expected to fail.
