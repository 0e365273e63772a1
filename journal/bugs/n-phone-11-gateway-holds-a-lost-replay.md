# N-phone-11: a player that kept asking held the gateway to a lost replay

## How it showed

By reading, and then in a test of the gateway's viewing. Once a replay was [missing](n-phone-4-lost-replay.md), a player that tried again got 404 without end, even if the replay had been cut again under its name.

## Cause

Each request kept the viewing alive, and a replay that has begun does not move to its name's next take.

## Fix

A request that is answered with 404 does not count. After 15 s the gateway leaves the viewing, and the next request looks the name up afresh.

## Cost

A replay that returns after that plays from its start.

## Tests

`TestAPlayerThatKeepsAskingDoesNotHoldTheGatewayToALostReplay`.
