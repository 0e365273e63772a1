# T40-7: an app started slowly where IPv6 is lost

Found by an independent test of the mends to the clients. It took 3.1 s, and had taken 0.4.

## Cause

[The doors' addresses](T34-1-app-and-a-silent-edge.md) were tried in the resolver's order, a second apart.

## Fix and cost

The other family comes second. Such a start still waits a second for each radio.

## Test

`TestAnAppDoesNotTryEveryAddressOfALostFamilyFirst`
