# N-phone-83: a phone went back to an older epoch's grant

Found by an independent record of phones in failovers. No link was overbooked, since links fence for themselves. But a phone is to keep its last grant, so the record's check was right.

## Cause

A phone took the youngest fresh grant among its connections. If the one that had brought a new leader's grant ended, it fell back on another's from the old leader. Ages are also dated a little apart by each link.

## Fix

The newest epoch wins, and is remembered for as long as its grant is fresh. So a venue whose epochs start again is followed within 2 s.

## Cost

None. A link that lies about the epoch gains no more than one that lies about the age.

## Tests

`TestAPhoneDoesNotReturnToAnOlderEpochsGrant`, `TestAPhoneFollowsEpochsThatStartAgain`.
