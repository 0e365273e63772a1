# T34-10: the gateway stayed silent after a take with no sound

Found by an independent test of the clients and connectors. Opening the player again did not help.

## Cause

The stream's tracks were those of a viewing's first take.

## Fix and cost

They follow the take. A player that is running may not notice the new track.

## Test

`TestTheStreamHasSoundWhenItsTakeHas`
