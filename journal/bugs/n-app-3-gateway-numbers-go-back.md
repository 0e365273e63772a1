# N-app-3: a restarted gateway's numbers can go back

Found by an independent test of the clients. In 4 of 24 quick restarts a number stood for other pictures.

## Cause

The first number comes from the gateway's clock, with which the camera's segments are not in step.

## Fix and cost

The first segment takes the number that the origins give it, which edges now tell with each init segment. Later ones count on, and never run ahead of those numbers. A gateway that restarts within one segment lists that segment again under its own number, from the part at which it joined.

## Test

`TestAGatewayThatRestartsAtOnceGivesNoNumberTwice`
