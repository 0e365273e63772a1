# T40-1: can-stop counted on an origin that did not run

Found by an independent test of the mends to the clients, the locator and `can-stop`. Once `init` had added an origin, the only one that heard a camera was spared.

## Cause

[The mend for new origins](n-desk-8-changes-of-addresses.md) took heirs from the operator's venue file. No doubt named the new one, since the controller had not asked it.

## Fix and cost

Only an origin that the controller has found healthy is an heir.

## Test

`TestANewOriginThatNobodyUsesYetHoldsUpNoOther`
