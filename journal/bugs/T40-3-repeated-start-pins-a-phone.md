# T40-3: a repeated Start pinned a phone to its first radio

Found by an independent test of the mends to the clients, the locator and `can-stop`. Every later update of that session was ignored.

## Cause

[The mend for shared IDs](n-roam-1-old-radios-stop.md) took any second Start to show that the radios account apart.

## Fix and cost

Only the last radio's updates are ignored, if both associations began with a Start, and the update's age shows that it is of the earlier.

## Test

`TestBugTheOldRadioDoesNotMoveAPhoneThatHasRoamedUnderOneID`
