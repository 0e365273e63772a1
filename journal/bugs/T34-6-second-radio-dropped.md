# T34-6: the Go client dropped its second radio in silence

Found by an independent test of the clients and connectors. With a path for each radio, as the manual says, there was no failover.

## Cause

Both paths had the Link 0, and the second was taken for a repeat.

## Fix and cost

Such a path is given a free number.

## Test

`TestEachRadioKeepsItsPathThoughNoLinkIsGiven`
