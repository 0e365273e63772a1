# N-security-5: a thief with a fan's ticket can keep the fan off an honest link

## How it showed

A stolen link sends no video, and opens four connections with the fan's ticket to the honest link whenever the phone has one. The viewing stops for as long as that goes on. The test leaves out the limit on each address's dials,
which allows about 55 such rounds at once, and then three in two seconds. It is older than challenges.

## Cause

A ticket is a bearer token, and every link in reach is shown it. A viewer has four paths on a link, and one more closes the oldest.

## What was tried

Nothing was built, and it is open. To close the newest instead would let a thief who comes first keep the places. To go by address would stop only a thief that has fewer than four.
The link has to tell the phone from the thief, which takes a key in the ticket, and a greeting that the phone signs for each link. That changes the tickets, and stock players could not follow.

## Cost

None.

## Tests

`TestBugAThiefWithTheFansTicketCannotPushItOffAnHonestLink`, marked as expected to fail.
