# N-app-2: a good ticket was said to be refused

Found by an independent test of the clients and the locator. That showed when one of two networks was on no link, at each start with a shared link's address, and for a camera that had gone.

## Cause

Every refusal by an edge was taken to be of the ticket, and so was having no path.

## Fix and cost

A network's refusal [never counts](T40-2-replay-thrown-away-off-the-wifi.md). That of a link's proof counts once the address is known to be no edge's.

## Test

`TestOnlyARefusalOfTheTicketIsCalledOne`
