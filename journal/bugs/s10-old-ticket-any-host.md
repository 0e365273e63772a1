# S10: a path outlasted its ticket, and the gateway answered any host

## How it showed

A fan still played 25 s after the ticket had expired. A page whose name resolved to 127.0.0.1 could read the gateway.

## Cause

A path's ticket was checked once, when it opened. The gateway did not look at `Host`.

## Fix

A path keeps its ticket's expiry and signer, and the link looks at both every slot, with no signature to check. The expiry is counted on the monotonic clock, so a step of the wall clock drops no fan.
The gateway answers only for an address, for `localhost`, or for the host in `--listen`.

## Cost

Tickets must outlast the event. A player that reaches the gateway by another name needs that name in `--listen`.

## Tests

`TestAPathEndsSoonAfterItsTicket`, `TestAPassEndsWithItsTicketOrItsKey`, `TestTheGatewayDoesNotAnswerAnotherSitesPage`.

## Attacked

An independent review read the fix, and saw the tests of the path and of the gateway fail without it. It held.
