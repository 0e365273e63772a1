# F-O: fans who are told to wait make the others stall

## How it showed

On a quarter of the processor time that a hall needs, a third of the fans play, and they stall. Their bitrate is back 6 to over 12 s after the cause has gone, where 5 s are promised.
[The drills](overload.md#with-parts).

## Cause

An overloaded link's time goes on writes. A phone that waits hangs up unless each path hears something, so it is written to as often as one that plays.

## What was tried

This is open. It needs a status that tells a phone to keep quiet and to expect silence, which changes the protocol and both phones. That was not tried.

## Cost

None.

## Tests

`TestBugAFanWhoWaitsCostsAnOverloadedLinkLittle` is expected to fail. The slow recovery shows only with real processes, and has no test.
