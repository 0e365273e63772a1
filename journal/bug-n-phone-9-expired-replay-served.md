# N-phone-9: a stolen link can go on serving a replay that has expired

## How it showed

The honest link brings the signed expiry, and the viewing plays on from the other. A replay that is withdrawn does end.

## Cause

Since [N-phone-3](bug-n-phone-3-old-expiry.md), an expiry ends only a viewing that has stalled. A replay can come back after its expiry, and nothing signed says which of the two came last.

## What was tried

It is open. Believing the expiry is N-phone-3 again, which is worse: it stops fans who could watch, where this shows true video that nobody asked to have removed.
A fix needs a replay that comes back to be signed as later than its expiry, by an origin that has forgotten that expiry. None was built.

## Cost

None.

## Tests

`TestBugAnExpiredReplayEndsThoughOneLinkGoesOnServingIt`, which is marked as expected to fail.
