# T49-6: a refused reload takes the new address's certificate

Found by an independent test of N-desk-8's mend. TLS then failed at the address that the node had kept.

## Cause

Keys and the venue file were reloaded apart.

## Fix and cost

A node that cannot open a port keeps its keys too, until that is mended.

## Test

`TestAReloadGoesByWhereTheNodeReallyListens`
