# N-phone-64: a statement from before the clocks were set back kept an expired replay playing

## How it showed

In the review of [N-security-6](n-security-6-old-expiry.md). A stolen link keeps a replay's statement. Every node then loses the origins' time, with their clocks set back, and the replay expires.
The thief went on serving it, beside an honest link whose origin would have attested the expiry.

## Cause

The phone asked the origins only about an expiry that was later than the statement in hand, and the thief's statement seemed the later.

## Fix

Any expiry is a reason to ask, whatever its time. An origin's answer is signed with the phone's nonce, so it is a later word than any statement in hand.

## Cost

A phone that has been shown an old expiry of a replay that is held again sends a challenge every 2 s while it watches that.
Where one origin has let a replay expire and the other, cut off from it, has since signed that it holds it, the viewing now ends. The replay expires there too once they hear each other.

## Tests

`TestAStatementFromBeforeTheClocksWereSetBackKeepsNoExpiredReplayPlaying` fails without the fix.

## Attacked

An independent review found that the thief could still outdate the expiry once it had been attested: [N-phone-67](n-phone-67-attested-expiry-undone.md).
By reading, it found no way to end a replay that both origins hold, and a phone checks only one good expiry of a take in each viewing.
