# T34-14: the gateway hung a replay's segment once its ticket had ended

Found by an independent test of the clients and connectors. The player got neither video nor an error.

## Cause

Only the playlist looked at the refusal.

## Fix and cost

A new request gets 403, and an open one is cut off.

## Test

`TestAGatewayWhoseTicketIsRevokedRefusesAReplay`
