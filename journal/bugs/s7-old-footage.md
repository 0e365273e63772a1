# S7: a liar showed old footage as live without end, served a withdrawn replay, or ended a viewing

## How it showed

Beside an honest link, a liar that answered the tap first showed an old take for as long as it had any. It could go on serving a withdrawn replay, and end a viewing while the honest link restarted.

## Cause

Nothing signed said which take was current, or that one had been withdrawn. A viewing left a take only after a stall, which the liar did not allow.

## Fix

By [signed statements](s6-lying-link.md). A viewing fetches no more of a take that has been superseded, and leaves it once it has played what is in hand. One that is far behind the signed front moves without a stall.
Only a signed withdrawal or expiry ends a viewing, and a withdrawal does so at once.

## Cost

A replay that the origins have lost, as an unconfirmed one after a power cut, has no such proof, so its viewing waits. The page goes back to the camera after 8 s, if the replay is no longer listed.
[The threat model](../../docs/threat-model.md#what-is-not-defended) has what a liar can still show.

## Tests

`TestOldFootageIsNotShownAsLiveBesideAnHonestLink`, `TestOldStatementsOfTheRightTakeHoldNobodyInThePast`, `TestAWithdrawnReplayEndsThoughOneLinkGoesOnServingIt`, `TestOneLinkCannotEndAViewingForGood`.
`TestOldFootageIsNotShownWhileTheCameraIsOnTheAir` again wants the new take within 5 s. Every trial of a lie again allows two takes at most, a last segment within two of the newest, and one old segment, where it once allowed three.

## Attacked

An independent review mended [old footage in a camera's break](n-phone-2-old-footage-in-a-break.md) and [the wait for a lost replay](n-phone-4-lost-replay.md).
[A tap's first segment](n-phone-5-first-segment.md) could still be old. The tests give the old take the lowest order, as an origin would have: a liar can show a take at any time, but cannot sign it anew.
Origins did [give an old take the higher order](n-phone-6-old-rival.md) in one case, which is mended.
