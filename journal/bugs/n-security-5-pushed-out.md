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
without its own proof or the key itself, on paths and over HLS alike. [The protocol](../../docs/protocol.md#tickets) has the forms.

A hash tree of secrets would need a leaf for each of 65,536 IDs, or a ticket that knows the venue's links. The proof has no date or nonce, since only the link that it is good at ever sees it.
It names the link's ID and not its address, which a proxy may change. So the list of links is trusted, as the origins' keys that come with it are.

These fans can still be posed as, and the table above then holds:

- One whose ticket has no key, as none of v0.3.0 has. That is [N-security-8](n-security-8-ticket-with-no-key.md).
- One whose stock player an honest link has sent on to the stolen one. That is [N-security-9](n-security-9-stock-player-sent-on.md).
- One who took the page, the list of links or a stock player's playlist from the stolen link. No fix is possible for the page or the list: the thief's page reads the whole ticket, and its list can leave out every honest link.
  A stock player that began there has no way to another link but by the thief's word.

## Cost

A ticket is about 110 characters longer, and a greeting about 170 bytes before base64. A phone signs once for each dial. A link checks one more signature for each path, and derives one public key
for each HLS request, in both cases only after the JWT has passed. The simulation's tickets keep their old length.

A link's check takes about 0.1 ms for a path and 0.07 ms for an HLS request, where both took 0.05 ms. A forged ticket costs what it did. In Node, the page's first proof takes 27 ms and each later one about 1 ms.

## Tests

`TestAThiefWithTheFansTicketCannotPushItOffAnHonestLink` and `TestAThiefWithTheFansTicketCannotSpendItsShareOfAnHonestLink`. They used to let the thief in unchecked. Now the phone has a real ticket, and the thief gets in
if the honest link's check passes what the stolen link was shown, or that without its proof, or signed again. Both fail if the ticket has no key.

`TestWhatOneLinkIsShownOfATicketIsNoGoodAtAnother` has each form, and `TestALinkRefusesWhatAPhoneHasShownAnother` a running link. The shared vectors hold the TypeScript phone to the same proofs.

## Review

An independent review tried 2,840 cuts and changes of what another link was shown, and none passed. The page's proofs need no WebCrypto. Both changed tests fail when the link skips the proof, and when the phone shows its key.
It found that two of the three remainders could be mended, and so are bugs, and that an old ticket can be used against a fan who has a new one.
