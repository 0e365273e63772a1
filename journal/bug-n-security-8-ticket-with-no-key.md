# N-security-8: a thief can pose as a fan whose ticket has no key

**This is open.**

## How it showed

The first test of [N-security-5](bug-n-security-5-pushed-out.md) still fails with a ticket as v0.3.0 wrote it. The stolen link shows it at the honest one, takes all four of its places, and the viewing stops.

## Cause

Such a ticket holds nothing by which a link can tell the phone from one who has seen its greeting. Only controllers can work out its secret. A new ticket for the same `sub` does not help while the old one is good, since both are one viewer.

## What was tried

The fix of N-security-5 gave new tickets a key. Nothing more was built. To refuse the others would lock out tickets that have been sold, and every ticketing system that has not added the key.
A controller could vouch for a path by the secret. But the thief could then come as a stock player, so a link would also need two shares for one viewer.

A venue is rid of it once [all its good tickets have keys](../docs/operating.md#tickets).

## Tests

`TestBugAThiefCannotPushOffAFanWhoseTicketHasNoKey`, marked as expected to fail.
