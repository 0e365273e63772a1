# Learning each phone's solo rate

Most access points give a phone's rate late or never. With every phone taken to get 60 Mbit/s, simulated `blind-wifi` had quality 0.55, against 0.91 with true rates.

## Two estimators

Both ran side by side in the same evenings. The error is the standard deviation of log(estimate / truth), after 60 s. The true rates spread by about 0.45.

| | Clean radio | Other traffic, jitter and loss |
|---|---|---|
| The peak of TCP's delivery rate | 0.46, and a third of the truth | 0.42, and a tenth of the truth |
| Regression on a full radio's acknowledgements | 0.06 | 0.25 |

The first knows nothing. On a full radio a phone gets a share, BBR paces by that share, and a part is over within a round trip. It was a few lines, and was not committed.

The second needs no probe and idles no air. While the window is full, the airtimes of all that is acknowledged in 16 ms add up to 16 ms of the radio's time.
Each such period has two to five phones in it. A Kalman filter with no covariances shares out each period's error. It is within 0.1 as soon as the hall has filled.

## What it needed

| Change | Before | After |
|---|---|---|
| Pull the radio's time halfway back to what was declared. Cheaper bytes and less time look alike | Rates drifted to 2.7 times the truth, and `busy-wifi` waited 5.2 s | 0.97 s |
| Guess 120 Mbit/s and not 60. A guess that is too high fills the radio, and so is found out | Quality 0.853 | 0.911; at 200 it was 0.903, with twice the wait |
| A bound from 400 ms in which the radio was seldom full | Radios 3.5 times as fast: 0.744, and 40 s to learn | 0.82 to 0.84 |
| Count the noise three times | 7.6 changes of rung a minute in `busy-wifi` | 6.8 |

A bound from each 16 ms in which more arrived than could have was tried first. Jitter bunches acknowledgements, so it only pushed rates up:
`busy-wifi` waited 1.02 s with it and 0.68 s without.

An access point's own figures are one more measurement, weighed by how much they wobble. Exact ones leave the learner nothing to do.

## Limits

Without any told rate, other traffic cannot be told from slower phones, so the operator's figure for it is too low. A weak phone that has just
roamed starts at its radio's usual rate, and may stall for a second or two. Unlocated phones' rates are not learned.
