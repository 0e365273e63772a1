# F-8: a path's estimate stays too low

## How it showed

On wild night 293, with round trips of 160 ms, a path of 1,557 kbit/s is believed to carry 249, and fans sit two rungs under their fair one.

## Cause

A path is measured only by what it is given, and the plan gives it what it was measured at. An estimate that has fallen is so confirmed. One that is only a few percent low
is enough to break the promise, since the phone may go one rung under its base ([F-C](bug-f-c-thin-paths.md)).

## What was tried

This is open. With the true rates the evening holds. Raising an estimate while its path shows no queue about halved the breaches.

## Cost

With the mends of [F-A](bug-f-a-standing-crowd.md) and [F-4](bug-f-4-weak-path-believed-fast.md), that evening has 15 to 20 such segments, where it had 5 to 10. Which of them does that was not traced.

## Tests

`TestBugAPathsEstimateRisesAgain` is expected to fail.

## Attacked

An independent review played that evening on six networks: 69 such segments before those mends, and 77 after. The difference is within the scatter between networks, of 4 to 21.
