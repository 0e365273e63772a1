# N-security-8: a thief can pose as a fan whose ticket has no key

## How it showed

The first test of [N-security-5](n-security-5-pushed-out.md) still fails with a ticket as v0.3.0 wrote it. The stolen link shows it at the honest one, takes all four of its places, and the viewing stops.

## Cause

Such a ticket holds nothing by which a link can tell the phone from one who has seen its greeting. Only controllers can work out its secret. A new ticket for the same `sub` does not help while the old one is good, since both are one viewer.

## What was tried

The fix of N-security-5 gave new tickets a key. Two fixes for the old ones were built, and neither was kept.

**A share for each form of the ticket.** A phone could add a key of its own making to what it shows. So the link was changed to keep places, messages and an entitlement for each different form that it is shown.
That stops the thief. But no link can tell whose key is the fan's, so a row of phones on one ticket can each make one too:

| In virtual time | As it is | With a share for each form |
|---|---|---|
| The thief takes the fan's places | The viewing stops | No stall over 1 s |
| The thief asks for old segments: stalls in a minute | 29 s | 0 s |
| Ten phones on one ticket, on a full link: bytes in 40 s | At most 7.7 MB | 55.8 MB, of a wire that 19 honest fans need |
| Three phones on one ticket, on an idle link: bytes in 30 s | At most 6.0 MB | 31.5 MB |

That gives every fan with an old ticket a way to starve a link, where the bug needs a stolen one. A bound on the number of forms is no help, since the thief fills them first.

**Refusing tickets with no key.** The honest link then refuses the fan along with the thief, and three tests of `internal/trust` fail on good tickets. It locks out all that have been sold, and every ticketing system that has not added the key.
An operator can already choose this, by removing the key that signed them.

For a ticket that is a bare JWT no other fix is possible: the thief holds all that the fan does. For one with a secret, a controller could work out a key from that, and tell links its public half. That was not built.
It changes the messages of phones, links and controllers, and fails while no controller is up. Links would still have to take the bare JWT from stock players, and so give each such ticket two shares.

## The fix

The review of v0.4.0 weighed this again: a default that leaves every careless venue open is worse than one upgrade step. So the second fix above was taken. A link refuses a JWT that has no `kestrel_key`, and says so.
Links of v0.4.0 take tickets with keys, so a venue can replace its tickets first and lock nobody out.

## Tests

`TestAThiefCannotPushOffAFanWhoseTicketHasNoKey`. It used to require that the honest link takes the fan's keyless ticket, which cannot hold beside refusing the thief's copy of it. It now requires that both are refused.
