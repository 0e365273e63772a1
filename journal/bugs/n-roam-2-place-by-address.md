# N-roam-2: a place by address outranked later roams, and the reverse

Found by an independent test of the clients and the locator. Accounting said a, a post said b, accounting said c, and the edges kept b.

## Cause

A post with no MAC address was stored as a lease, and replaced the true one.

## Fix and cost

It is only a place. Of the two places of an address, the one that began last stands. That costs a second look-up.

## Test

`TestThePlaceThatBeganLastStandsWhetherByAddressOrByMAC`
