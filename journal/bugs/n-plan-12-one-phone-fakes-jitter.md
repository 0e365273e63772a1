# N-plan-12: one phone could make a wire seem to have jitter

## How it showed

An independent review of [N-plan-2](n-plan-2-healed-under-jitter.md)'s mend found that five late handshakes by one phone set the wire's usual jitter. With that forced to its most,
21 simulated halls of weak and fading paths had 24 steady waits, against 8.

## Cause

The median was of the last nine connections, whoever made them. Honest weak paths' own queues then passed for jitter, and they read too high.

## Fix

Each viewer has one handshake among the nine (`meter/jitter.go`).

## Cost

None. Five tickets together can still move the median, until other viewers connect. A path is never allowed more jitter than its own round trips show.

## Tests

`TestOnePhoneCannotMakeAWireSeemToHaveJitter`.
