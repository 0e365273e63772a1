# N-security-6: after a total loss with the clocks set back, a thief's old expiry ends a replay

## How it showed

A replay expires, and a stolen link keeps the statement. Every node then loses the origins' time while their clocks are set back, and an origin holds the replay again, from an old disk. The thief shows the expiry to a viewing, which ends at once, though an honest link has the replay.

## Cause

Of an expiry and a statement that the replay is held, the later counts. The origins' time has gone back, so that is the thief's. An origin that is shown a later time puts its own forward and tells of its replays again, but the viewing ended before it had shown anything.

## Fix

A phone at once offers its latest statement to each link that names a take which has expired. While a working link has the take, the viewing asks for no further segment, and ends only 3 s after it has run dry. An origin that holds the replay then outdoes the expiry, for every fan and for good.

## What is left

A thief that kept a series of expiries can show the next before the last is outdone, and so still end a viewing. Each that is offered puts the origins' time forward, so the series runs out. A longer wait would only turn the end into a stall.
A full mend needs an origin's answer to a [challenge](../docs/protocol.md#challenges) about one replay. An attestation lists only cameras and serves a whole batch, so a challenge would have to name the take. That was not built.

## Cost

Where a link has not heard of a true expiry, or a thief goes on serving the replay, the viewing plays the segments that it had asked for, and ends up to 3 s later.

## Tests

`TestBugAnOldExpiryEndsNoReplayWheneverItComes` failed in 19 of its 20 cases before. `TestBugAStockOfExpiriesFromBeforeTheClocksWereSetBackEndsNoReplay` is marked as expected to fail.
`TestBugAnExpiryFromBeforeTheClocksWereSetBackEndsNoReplay`, the first case, failed only since its stand-in for an origin never put its time forward. It now does, and that case passes with or without the fix. `TestAnOriginThatIsShownAnExpiryOfAReplayThatItHoldsOutdoesIt` checks that the real catalog does so. All are in virtual time, and none was run with real origins.
