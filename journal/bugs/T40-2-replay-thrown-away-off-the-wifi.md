# T40-2: the gateway threw a replay away on a network that is on no link

Found by an independent test of the mends to the clients, the locator and `can-stop`. Every segment got 403 for 10 s, and ffmpeg ended after 240 pictures of 1,200.

## Cause

`Refused` was also said of a phone with only such networks, and [replays now obey it](T34-14-gateway-hangs-a-replay.md).

## Fix and cost

`Refused` is of the ticket alone. `Err` still names the network.

## Test

`TestOnlyARefusalOfTheTicketIsCalledOne`
