# N-check-14: beside a dead link, fast taps wait for up to half a second

**This is open.**

## How it showed

The test of [N-security-2](n-security-2-challenge-not-passed-on.md) was written with a limit of 0.3 s, which became 0.6 s before it first passed. An independent review put the first limit back.
Of 16 runs of one to 16 taps, five a second, four failed, with 352 to 452 ms. The first three taps take 64 ms. The documents allow one more round trip and 50 ms (P119).

## Cause

Each tap needs an answer to a challenge of its own while a link in reach is not connected. A link takes two a second on each path, after a burst of four, so later ones wait their turn.

## What was tried

A higher limit would let a hostile phone draw as many more answers from its link (P125).

A phone that keeps an answer for 1 s, from one tap to the next, was built. The answer stood in only for links that had sent no list. These are the longest waits for the last of one to 16 taps, five a second.

| Beside | A first tap, ms | As it is | With the answer kept |
|---|---|---|---|
| A dead link, at a round trip of 16 ms | 64 | 456 | 80 |
| A dead link, at 120 ms | 260 | 576 | 564 |
| A stolen link that disputes the take | 92 | 444 | 444 |

It passes the test, but keeps the promise only near a link, and it shows a wrong picture. With the honest link away, a thief started taps on a standby encoder's take for 0.8 s longer after the name had passed from it (P118).
Any answer from before the tap must allow that, and it is worse than the wait. The change was not taken.

## Cost

None.

## Tests

`TestEveryFastTapBesideADeadLinkTakesOnlyOneMoreRoundTrip` is expected to fail. N-security-2's test keeps its 0.6 s, as a bound on the wait.
