# F-6: a path with a round trip of over 250 ms never connected

## How it showed

One simulated fan on a free link played nothing at a round trip of 260 ms, and everything at 240 ms. A queue on a faded path had the same effect while it lasted.

## Cause

Every dial was given up after 250 ms, so as to find a link that has come back sooner than TCP's own retries would.

## Fix

Every fourth dial that TCP does not answer gets 0.95 s, which is just under TCP's first retry. A path that needed it gets it at once the next time. Browsers dial blind, and were spared.

## Cost

A link that comes back after dropping SYNs is found after 0.32 s on average, where it was 0.13 s.

## Tests

`TestAPathWithALongRoundTripConnects`.

## Attacked

An independent review found that a round trip of over 0.95 s never connected, though a phone plays over one of 1.9 s. Every twelfth unanswered dial now gets 1.95 s. TCP repeats its SYN after the first second,
so the longest time between two SYNs is much as it was, and a link that comes back is found after 0.35 s on average, by reckoning. Beyond 2 s a phone taps anew before any answer can have come.
`TestAPathWithARoundTripOfOverASecondConnectsAndPlays` shows it.
