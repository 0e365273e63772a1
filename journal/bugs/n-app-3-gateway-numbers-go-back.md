# N-app-3: a restarted gateway's numbers can go back

Found by an independent test of the clients. In 4 of 24 quick restarts a number stood for other pictures.

## Cause

The first number comes from the gateway's clock, with which the camera's segments are not in step.

## What is left

Nothing was tried. A segment's number should be its seq, which needs the origins to keep seqs rising across takes, as T29-2 does.

## Test

`TestBugAGatewayThatRestartsAtOnceGivesNoNumberTwice`
