# N-phone-4: the Go client and the gateway waited without a word for a replay that the origins had lost

## How it showed

Since [only a signed removal ends a viewing](s7-old-footage.md), one of an unconfirmed replay that a power cut had taken stood still for good, and the gateway went on serving its last playlist.

## Cause

No origin can sign the removal of what it has forgotten. Nor can anyone tell a lost replay from one on an origin that is away, so to end the viewing could be wrong.

## Fix

The viewing still waits. Once it has stalled, and every link in reach has lacked the replay for 8 s, its status says `Missing`, and the gateway answers 404. Both are undone if the replay returns.

## Cost

An app must look at `Missing` as well as `Ended`. While a link in reach does not answer, the wait looks like any outage.

## Tests

`TestAFanIsToldOfAReplayThatEveryLinkHasLost` and `TestAPlayerIsToldOfAReplayThatEveryLinkHasLost`.

## Attacked

An independent review found that [the gateway's 404 could outlast the loss](n-phone-11-gateway-holds-a-lost-replay.md), and mended that.
