# T40-3: a repeated Start pinned a phone to its first radio

Found by an independent test of the mends to the clients, the locator and `can-stop`. Every later update of that session was ignored.

## Cause

[The mend for shared IDs](n-roam-1-old-radios-stop.md) took any second Start to show that the radios account apart.

## Fix and cost

At most one update is ignored, and none after a Start from the radio that was last left. So the next one puts any mistake right. A narrower rule was tried first, which ignored only the last radio's updates. A repeated Start still pinned a phone by it (T40-9), since that cannot be told from a return.

## Test

`TestTheOldRadioDoesNotMoveAPhoneThatHasRoamedUnderOneID`
