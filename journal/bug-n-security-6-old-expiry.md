# N-security-6: after a total loss with the clocks set back, a thief's old expiry ends a replay

## How it showed

A replay expires, and a stolen link keeps the statement. Every node then loses the origins' time while their clocks are set back, and an origin holds the replay again, from an old disk. Each tap on it ends at once, though an honest link has it.

## Cause

Of an expiry and a statement that the replay is held, the later counts. The origins' time has gone back, so that is the thief's. [Challenges](../docs/protocol.md#challenges) are only about cameras.

## What was tried

Nothing was built, and it is open. To play on while any link has the replay would let a thief serve one that has expired, which `TestBugAnExpiredReplayEndsThoughOneLinkGoesOnServingIt` forbids.
An origin would have to attest replays too, or the phone wait to end until it has shown the expiry to the origins and they have had time to answer.

## Cost

None.

## Tests

`TestBugAnExpiryFromBeforeTheClocksWereSetBackEndsNoReplay`, marked as expected to fail.
