# N-phone-9: a stolen link can go on serving a replay that has expired

## How it showed

The honest link brings the signed expiry, and the viewing plays on from the other. A replay that is withdrawn does end.

## Cause

Since [N-phone-3](n-phone-3-old-expiry.md), an expiry ends only a viewing that has stalled. A replay can come back after its expiry, and nothing signed says which of the two came last.

## Fix

A replay's statement and its expiry each have [a time](n-phone-10-old-footage-goes-on.md), and the later counts. An origin that has forgotten an expiry signs the replay anew when it tells a link of it.
An expiry ends a viewing as soon as the working links have answered.

## Cost

Two links may have statements of one replay from different times, so a tap on it can cost a check for each link.

## Attacked

An independent review read the fix, and did not break it. Its test now signs the expiry with a time, as an origin does: each origin dates an expiry after its own last statement of the replay. So only a statement of an origin that still holds the replay can be later.

## Tests

`TestAnExpiredReplayEndsThoughOneLinkGoesOnServingIt`, `TestAnOldExpiryEndsNoReplayBeforeASlowLinkHasAnswered` and `TestALinkThatIsToldOfAReplayHasALaterWordThanAnEarlierExpiry`.
