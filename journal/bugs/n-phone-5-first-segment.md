# N-phone-5: a stolen link that answers a tap first can start it with old footage

## How it showed

A liar that is nearer than the honest links answers a tap with an old take. The phone plays what it was sent until an honest link has answered.

## Cause

An old statement is as well signed as a new one, and a phone has no clock that it shares with the origins.

## Fix

Statements have [a time](n-phone-10-old-footage-goes-on.md), and the phone keeps the latest that it has seen of any feed. Each link sends one when it connects. A viewing does not play as live a camera whose statement is 6 s older than that.
The phone also counts on from it by its monotonic clock. That is a guess, so a statement that is old only by the count waited for the other links' answers, or 0.5 s. It now waits for [an origin's word](n-origins-2-first-answer.md). A fresh statement waits for nothing.

A phone that has seen no later statement gets the very bytes that an honest link sent when the footage was new, and has no wall clock that it can trust. [The threat model](../../docs/threat-model.md#what-is-not-defended) has that boundary.

## Cost

If the origins' time has fallen behind the phone's count, as after an outage with their clocks set back, each tap on a camera waits for that word. A camera whose origin is behind another,
which no link has shown it, starts once the phone has.

## Attacked

An independent review dated the old take 8 s, 20 s and a minute back, where the tests had an hour. None was shown (`TestOldFootageIsNotShownThoughItIsOnlySecondsOld`). A younger one was: see [N-origins-2](n-origins-2-first-answer.md).

It broke the fix for a phone that had connected before the filming, of a camera that had since stopped. The honest link had no later statement of that feed, so the footage played, and went on if that link had forgotten the take.
A link that lacks the feed, or finds its camera stopped, now sends its latest statement once in each viewing. That costs about 150 bytes and one check on such a tap (`TestAPhoneThatWasIdleIsShownNoFootageOfACameraThatHasStopped`).

## Tests

`TestATapShowsNoOldFootageThoughALiarAnswersFirst`, `TestATapShowsNoFootageThatWasFilmedWhileThePhoneWasIdle`, `TestOldFootageIsNotShownOfACameraThatAnHonestLinkDoesNotHave`,
`TestOldFootageOfAnUnusedCameraStopsOnceAnHonestLinkHasConnected`, `TestATapOnACameraWaitsForNoSlowLink` and `TestALinksLatestStatementCostsOneCheckAndCountsOnlyIfSigned`.
