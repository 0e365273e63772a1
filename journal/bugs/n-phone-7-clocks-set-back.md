# N-phone-7: after the origins lose everything with their clocks set back, a stolen link can keep a phone from the camera

## How it showed

The camera's take has a lower order than one from before the loss, which a liar has kept. Beside an honest link, a tap then shows the old footage as live. If the liar only names that take, the viewing waits.

## Cause

A take's order comes from the origins' disks and clocks. With both gone, nothing signed says which take is the later.

## Fix

Statements have [a time](n-phone-10-old-footage-goes-on.md) that origins put forward to any signed statement that they are shown. Links keep the latest on their disks, and phones keep it in memory.
So the camera's statements are soon later than all that a thief has kept, whatever the takes' orders.

That was not enough if every honest link had lost its disk too. Only the thief then knows how far the time had got, and footage that it shows at its own pace stays level with the camera and wins by its order.
Origins cannot leap beyond what they are shown, since that is just what the other origin's present statements look like. No comparison of times can mend that, so the phone now asks.

Each link lists its cameras' takes. A take that some link does not list plays only once an origin has signed that it has the name, together with a nonce of the phone's ([the protocol](../../docs/protocol.md#challenges)).
The thief's take is on no honest list, and no origin will sign it. The thief can leave the camera's take off its own list, but the honest link then brings the origin's word. That word also overrules a later time, so the thief gains nothing by showing ever later statements.

An encoder may run on through the loss, so that the old footage is of the camera's own take. The list therefore has each take's front too, and a statement that is three seqs behind it is disputed.

## Cost

See [N-origins-2](n-origins-2-first-answer.md), which has the same fix.

## Attacked

An independent review showed no old footage as live. [N-origins-2](n-origins-2-first-answer.md#attacked) has what it found in the shared fix. The same loss still lets a thief [end a replay](n-security-6-old-expiry.md).

## Tests

Of the origins' time: `TestTheOriginsTimeOutlastsTheirDisksAndTheirClocks`, `TestAnOriginSignsNothingEarlierThanWhatItIsShown`, `TestATakeFromBeforeTheClocksWereSetBackKeepsNobodyFromTheCameraIfALinkRemembers`
and `TestALiveViewingOutlastsTheLossOfTheOriginsTime`.

Of its loss: `TestATakeFromBeforeTheClocksWereSetBackKeepsNobodyFromTheCamera`, `TestNoFootageFromBeforeTheClocksWereSetBackIsShownWheneverItComes`, `TestFootageFromBeforeTheClocksWereSetBackStopsThoughNoTakeReplacesIt`
and `TestATapShowsNoFootageOfTheSameTakeFromBeforeTheClocksWereSetBack`.
