# N-roam-1: the old radio's Stop took a roamed phone off its new one

Found by an independent test of the clients and the locator. Both radios accounted under one session ID.

## Cause

Any packet that named another radio was taken for a roam.

## Fix and cost

No Stop begins an association. Nor does the old radio's first update after a Start elsewhere, if its age shows that it is of the earlier association. A second does, so [nothing pins a phone](T40-3-repeated-start-pins-a-phone.md). If a controller tells of a roam only by the session's Stop, the phone that has gone keeps its last place. If two locators each hear only one of the radios, the Stop still counts as the newer sighting, until the next update: that was found by reading.

## Test

`TestTheOldRadioDoesNotMoveAPhoneThatHasRoamedUnderOneID`
