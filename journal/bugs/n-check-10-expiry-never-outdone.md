# N-check-10: one old expiry ended every viewing, once the origins' time had passed it

## How it showed

An independent review of the first mend of [N-security-6](n-security-6-old-expiry.md) showed a real catalog an expiry of a replay that it held, a minute after its own time had passed that. Its link was told nothing, and kept a statement that the expiry outdated.

## Cause

An origin tells of its replays again only when its time is put forward. The test's stand-in for an origin had been changed to do so whenever it was shown an expiry, which hid this.

## Fix

N-security-6's second mend: an expiry counts only once an origin has attested it.

## Cost

That mend's.

## Tests

`TestAnOldExpiryEndsNoReplayThoughNoOriginOutdoesIt`. `TestAnExpiryFromBeforeTheClocksWereSetBackEndsNoReplay` has its first origin again.
