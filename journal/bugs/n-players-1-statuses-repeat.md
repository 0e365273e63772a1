# N-players-1: a link whose declaration rose again sent every phone 20 statuses a second

## How it showed

In an independent review of the fix of [D13](d13-grants-above-the-declaration.md). A link had shrunk its shares, and then raised its declaration in mid-slot.
For the rest of that slot it sent each watching phone a status every 50 ms, just when it had least room.

## Cause

The share that a phone had been told was compared with the share as the slot began. After a rise, no status could bring it down to that.

## Fix

A phone is told again only if it also holds more than its share now is.

This was once undone, since one segment in `TestFansStayFairWhileALinksWireStaysSlow` then fell two rungs under its fair one. That happened on another seed without the change too.
With the plan's and the meter's later mends the test holds, unchanged.

## Cost

None.

## Tests

`TestAShareThatIsWholeAgainIsNotToldOverAndOver`.
