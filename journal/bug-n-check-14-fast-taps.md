# N-check-14: beside a dead link, fast taps wait for up to half a second

## How it showed

The test of [N-security-2](bug-n-security-2-challenge-not-passed-on.md) was written with a limit of 0.3 s, which became 0.6 s before it first passed. An independent review put the first limit back.
Of 16 runs of one to 16 taps, five a second, four failed, with 352 to 452 ms. The first three taps take 64 ms. The documents allow one more round trip and 50 ms (P119).

## Cause

Each tap needs an answer to a challenge of its own while a link in reach is not connected. A link takes two a second on each path, after a burst of four, so later ones wait their turn.

## What was tried

This is open, and no fix was built. A higher limit would let a hostile phone draw as many more answers from its link (P125). The cure is for a phone to keep an answer from one tap to the next, while that is fresh.

## Cost

None.

## Tests

`TestBugEveryFastTapBesideADeadLinkTakesOnlyOneMoreRoundTrip` is expected to fail. N-security-2's test keeps its 0.6 s, as a bound on the wait.
