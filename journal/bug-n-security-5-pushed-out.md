# N-security-5: a thief with a fan's ticket can keep the fan off an honest link

## How it showed

A stolen link sends no video, and opens four connections with the fan's ticket to the honest link whenever the phone has one. The viewing stops for as long as that goes on. The test leaves out the limit on each address's dials,
which allows about 55 such rounds at once, and then three in two seconds. It is older than challenges.

## Cause

A ticket was a bearer token, and every link in reach was shown it. A viewer has four paths on a link, and one more closes the oldest.

## What was tried first

An independent review set out to change which path is closed, and first measured what a thief can do without closing any. These are the fan's stalls in a minute of virtual time, with no limit on dials:

| The thief, at the honest link | Stalls |
|---|---|
| Does nothing | 0 s |
| Asks for old segments, on one connection | 30 s |
| The same on three | 52 s |
| Uses up the viewer's messages, dialling again whenever it is closed | 57 s |

So no rule for closing would mend it, and none was built. To give each connection or address its own entitlement would let a whole row watch on one ticket.

To close the newest instead would let a thief who comes first keep the places. To go by address would stop only a thief that has fewer than four.
The link has to tell the phone from the thief.

## Fix

A ticket is now `SECRET~JWT.KEY`, and its JWT names the key's public half. A phone keeps the key, and shows each link the key's signature of that link's ID. A link refuses such a JWT
without its own proof or the key itself, on paths and over HLS alike. [The protocol](../docs/protocol.md#tickets) has the forms.

A hash tree of secrets would need a leaf for each of 65,536 IDs, or a ticket that knows the venue's links. The proof has no date or nonce, since only the link that it is good at ever sees it.
It names the link's ID and not its address, which a proxy may change. So the list of links is trusted, as the origins' keys that come with it are.

These fans can still be posed as, and the table above then holds:

- One whose ticket has no key, as none of v0.3.0 has. To refuse those would lock out tickets that have been sold.
- One whose stock player has reached the stolen link. It can only repeat an address, and a link that sends it on must give it one that is good at the neighbour.
- One who took the page or the list of links from the stolen link, which then also chose the code or the origins' keys.

## Cost

A ticket is about 110 characters longer, and a greeting about 170 bytes before base64. A phone signs once for each dial. A link checks one more signature for each path, and derives one public key
for each HLS request, in both cases only after the JWT has passed. The simulation's tickets keep their old length.

## Tests

`TestBugAThiefWithTheFansTicketCannotPushItOffAnHonestLink` and `TestBugAThiefWithTheFansTicketCannotSpendItsShareOfAnHonestLink`. They used to let the thief in unchecked. Now the phone has a real ticket, and the thief gets in
if the honest link's check passes what the stolen link was shown, or that without its proof, or signed again. Both fail if the ticket has no key.

`TestBugWhatOneLinkIsShownOfATicketIsNoGoodAtAnother` has each form, and `TestBugALinkRefusesWhatAPhoneHasShownAnother` a running link. The shared vectors hold the TypeScript phone to the same proofs.
