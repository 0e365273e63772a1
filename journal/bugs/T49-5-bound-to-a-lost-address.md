# T49-5: a node stays bound to an address that its machine has lost

Found by an independent test of N-desk-8's mend. The venue file then gave a name, and after the reload nobody reached the edge.

## Cause

The reload worked out the old address anew, and found it equal to the new one.

## Fix and cost

Each socket remembers where it is bound.

## Test

`TestAReloadGoesByWhereTheNodeReallyListens`
