# N-check-11: one old expiry ended a viewing while the honest link was away for a moment

## How it showed

In the same review as [N-check-10](n-check-10-expiry-never-outdone.md), the honest link was paused or dead for 1.5 s. The thief then said that it lacked the replay, and showed the expiry. The viewing ended after 40 parts of 100.

## Cause

The phone waited for an origin's later word only while some working link had the replay.

## Fix

The second mend of [N-security-6](n-security-6-old-expiry.md): an expiry counts only once an origin has attested it.

## Cost

That mend's.

## Tests

`TestAnOldExpiryEndsNoReplayThoughNoOriginOutdoesIt`.
