# N-phone-68: a tap on a replay that is gone neither ended nor said so

## How it showed

The review of [N-security-6](n-security-6-old-expiry.md) saw it with the Go client, and a second in virtual time. `Watch` of a replay that has expired, been withdrawn or been lost is neither `Ended` nor `Missing` after 20 s,
by its short name or its full one. The protocol promises one or the other. Nothing wrong is played. A `Seek` whose cue has the take does end, or say `Missing`, and the gateway looks in the programme first.

## Cause

A link says nothing about a tap until it has found a take that can be started: no statement, and not that it lacks one. A phone asks about a removal only once its viewing has a take.

## Fix

Only the status's `Missing` is worked out differently. Links send what they did, and the phone plays and asks as it did. The page has no `Missing`, so its phone is unchanged.

A viewing with no take is `Missing` once every link in reach has, for 8 s on one connection, had the tap and named no take for it. The 8 s begin again with each `Cameras`. Three cases do not count:

- A camera that has stopped. Links still have it in `Cameras`, which they send anyway.
- A link that has yet to hear an origin. It has sent no `Cameras`.
- A link that has no place for the fan, and says `Resting`. It is sent no new taps, so its word may be old.

The viewing keeps tapping, so it plays if the name comes to stand for something.

## Cost

Such a tap says `Missing`, and not `Ended`, even if the replay was removed: nothing signed has come. A name that no link knows is `Missing` too, and so is a camera's before it has begun, or once the origins have lost its last take.
The gateway does not pass it on, since the name may be a camera's. If a feed goes between its look in the programme and its tap, it answers 503 after 15 s, as it did.

## Tests

`TestATapOnAReplayThatIsGoneEndsOrSaysSo` and `TestATapIsMissingOnlyOnEveryLinksWordAndPlaysIfTheReplayReturns` fail without the fix. `TestATapOnAStoppedCameraOrWithNoPlaceIsNotMissing` holds it to its bounds.
On real processes, a tap on a replay that the origins and links had lost said `Missing` after 8.0 s.

## Review

An independent review found that the 8 s ran while a link still listed the camera, or had yet to send `Cameras`. So a tap made while both origins were down said `Missing` the moment that they returned
ahead of the encoder, and the gateway would have answered 404 for a camera that was about to play. Now the 8 s begin again with each `Cameras`, and the gateway answers 404 only for a viewing that it knows to be a replay's.
`TestATapIsNotMissingUntilLongAfterALinkHasSaidWhichCamerasItHas` and `TestAPlayerWaitsForATapThatNoLinkHasAnswered` fail without these, and `TestATapIsNotMissingOnTheWordOfLinksThatRest` without the rule for `Resting`.
