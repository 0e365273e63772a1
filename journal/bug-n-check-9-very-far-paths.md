# N-check-9: over a round trip of a second or more, a live fan mostly waits

**This is open.**

## How it showed

In a drill on an idle machine, six fans each had one path of 20 Mbit/s to an idle link, with a round trip of 0.8, 1.4 or 1.93 s. All connected and played. Those at 0.8 s reached the top rung.
The others kept stalling, mostly at the lowest rung, and the worst waited for 35 s of the minute. There were 22 steady waits, and 69 segments two rungs under fair.

The simulation agrees. These are a minute of six such fans, all at one round trip, on one network.

| Round trip, s | Segments played by each fan | Steady waits | Segments before the latest mends | Steady waits then |
|---|---|---|---|---|
| 0.9 | 27 to 30 | 0 | 27 to 30 | 0 |
| 0.95 | 26 to 30 | 3 | 26 to 30 | 3 |
| 1 | **None** | 6, of the whole minute | 12 to 26 | 35 |
| 1.05 | **None** | 6, of the whole minute | 2 to 16 | 49 |
| 1.2 | 0 to 5 | 13 | 8 to 21 | 38 |
| 1.4 | 5 to 16 | 39 | 11 to 18 | 48 |
| 1.93 | 3 to 9 | 28 | 7 to 11 | 51 |

## Cause

Why it begins at about a second is not traced. The promise was broken there before, but **the mend of [N-plan-9](bug-n-plan-9-late-admission.md) made it worse**: a bisection shows that fans at 1 s played until that change, and not after it.
It moves a stalled viewing whose grant says to wait on to each newer segment (`belongsAt`). Over such a path that seems to happen again before any part has come.

## What was tried

N-plan-9's rule was limited to phones with some round trip under 0.5 s. Six fans at a round trip of 1 s then played a minute on each of several networks. This is a smaller and simpler trial than the one above.

| The rule | Segments that the judge counted, of all six together |
|---|---|
| As it is | 0 or 1 |
| Only for near phones | 7 to 19 |
| Taken out | 6 to 32 |

They play next to nothing in any of the three, so the change was left out. The rule stays, since N-plan-9 met fans in ordinary reach of a link. What is left to trace is why a fan with 20 Mbit/s to an idle link is told to wait at all.

## Cost

None.

## Tests

`TestBugFansOnVeryFarPathsDoNotWait` is marked as expected to fail. `TestBugAPathWithARoundTripOfOverASecondConnectsAndPlays` holds, but it has a replay and a stand-in for the link.
