# N-security-5: a thief with a fan's ticket can keep the fan off an honest link

## How it showed

A stolen link sends no video, and opens four connections with the fan's ticket to the honest link whenever the phone has one. The viewing stops for as long as that goes on. The test leaves out the limit on each address's dials,
which allows about 55 such rounds at once, and then three in two seconds. It is older than challenges.

## Cause

A ticket is a bearer token, and every link in reach is shown it. A viewer has four paths on a link, and one more closes the oldest.

## What was tried

It is open. An independent review set out to change which path is closed, and first measured what a thief can do without closing any. These are the fan's stalls in a minute of virtual time, with no limit on dials:

| The thief, at the honest link | Stalls |
|---|---|
| Does nothing | 0 s |
| Asks for old segments, on one connection | 30 s |
| The same on three | 52 s |
| Uses up the viewer's messages, dialling again whenever it is closed | 57 s |

So no rule for closing would mend it, and none was built. To give each connection or address its own entitlement would let a whole row watch on one ticket.

To close the newest instead would let a thief who comes first keep the places. To go by address would stop only a thief that has fewer than four.
The link has to tell the phone from the thief, which takes a key in the ticket, and a greeting that the phone signs for each link. That changes the tickets, and stock players could not follow.
A cheaper form has the ticket hold the root of a hash tree of secrets, one for each link, and the phone show a link only its own. Either way a link must refuse such a ticket without its proof, also over HLS.

## Cost

None.

## Tests

`TestBugAThiefWithTheFansTicketCannotPushItOffAnHonestLink` and `TestBugAThiefWithTheFansTicketCannotSpendItsShareOfAnHonestLink`, marked as expected to fail.
