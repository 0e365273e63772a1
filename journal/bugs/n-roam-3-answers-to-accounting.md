# N-roam-3: accounting was answered before it was kept, and from another address

Found by an independent test of the clients and the locator. A kill within 50 ms of the answer lost 10 roams of 10. On a machine with two addresses, a sender got no answer.

## Cause

The answer went out at once, from a socket that is bound to no address. By reading, a file that could not be read was also taken for none, and overwritten.

## Fix and cost

An answer waits until an edge has the news, which takes up to 50 ms, or with no edge for the next save, within 10 s. It leaves from the address that was asked. The file is read again until that works, beside the sources.

## Test

`TestAccountingIsAnsweredFromItsAddressOnceAnEdgeHasTheNews`, `TestAFileThatCannotBeReadIsTriedAgainAndNotOverwritten`
