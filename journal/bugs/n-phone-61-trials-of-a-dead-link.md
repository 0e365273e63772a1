# N-phone-61: trials of a dead link stalled a fan who needed all its other paths

## How it showed

Four fans reached five links, and the one good link died for good. Of 20 evenings, with other paths of 240 to 1,200 kbit/s, 12 broke promise 5, by steady waits of up to 3 s or by segments two rungs under fair.
Before [N-plan-11](n-plan-11-good-path-given-up.md)'s mend, 4 did. A link that sent wrong bytes, or whose path had faded, did the same.

## Cause

A phone gave up its weakest path before it dialled a spare. A dead link promises again what it once carried, so the fan was without one of its four paths for 2 s in every 6.

## Fix

The spare is dialled first, as a fifth path that is dealt nothing and is in no report (`phone/spares.go`). It takes the weakest's place only if, within 2 s, its link tells of the feed and of a higher rate.
A spare that has fallen short of its promise before must also bring a checked part, and 16 to 64 KB of the lowest rung. One part alone was tried, and was too little: it passes even a faded path at once.

These are the evenings that broke promise 5, of 10 in which the fans read their signals and 10 in which they do not. The design was developed on them.

| The good path, from 12 s on | Signals, before | Signals, now | None, before | None, now |
|---|---|---|---|---|
| Its link is dead | 2 | 0 | 3 | 2 |
| Its link sends wrong bytes | 9 | 0 | 10 | 2 |
| It fades to 100 kbit/s | 3 | 1 | 5 | 2 |
| It fades, and heals | 1 | 0 | 2 | 1 |
| Its link is away for 7 or 9 s | 0 | 0 | 0 | 0 |

What is left is [N-phone-63](n-phone-63-first-trial.md).

An independent review found that a far spare was never taken ([N-phone-66](n-phone-66-far-spare.md)). It found nothing in 300 runs of random moves, taps, faults and sleeps among five to seven links, with never a sixth connection or one left open.
A spare that told any one of the tests' lies did no more harm than leaving the fan on four paths, or than before. Eight evenings with no spares gave the same figures as before.

## Cost

A phone has a fifth connection for up to 2 s at a time. A spare that keeps failing is dialled for 2 s in every 6, and is sent what it can carry of the lowest rung meanwhile. None of that need be of use.

## Tests

`TestTrialsOfADeadLinkDoNotStallAFan`, `TestTrialsOfACorruptLinkDoNotStallAFan` and `TestNoPathIsGivenUpForASpareThatDoesNotAnswer`.
The vectors now have 20 evenings with six to eight links in reach, which hold the TypeScript phone's spares to the Go phone's.
