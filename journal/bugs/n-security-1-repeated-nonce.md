# N-security-1: a thief that repeated a fan's nonce took its answer, and kept it black

## How it showed

An independent review of [challenges](../../docs/protocol.md#challenges) had a stolen link dispute the camera's take, and send the phone's nonce to the honest link, under the fan's ticket, just before the phone's own came. The tap never began.

## Cause

A link knew a batch by its root, and the root of one nonce is that nonce. On a quiet link the two batches had one root, and the answers to both went to the first.

## Fix

A link stamps each batch with its own clock, and origins already sent the stamp back. No phone can choose it.

## Cost

A few bytes in each challenge to an origin.

## Tests

`TestAThiefThatRepeatsTheFansNonceDoesNotTakeItsAnswer`.

## Attacked

An independent review read how stamps are drawn and matched, and found no way for two batches to share one.
