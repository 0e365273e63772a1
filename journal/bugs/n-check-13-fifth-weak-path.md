# N-check-13: a fifth weak path makes a fan wait

**Mended.** [Spares are now held, and not swapped](../spares.md), and its test passes unmarked. The rest is from while it was open.

## How it showed

Four fans who could not read their signals had five paths of 260 kbit/s, with no fault. They had four steady waits on one simulated network, and one on another. With only four such paths they had none, though the slowest still waited for 6 or 7 s before it was steady.

## Cause

It is that of [N-phone-63](n-phone-63-first-trial.md). Each steady wait that was traced began within 8 s of the tap, when the first guess of 20 Mbit/s had choked the paths, and ended at about 12 s.
A choked path is silent, so the spare takes its place, and chokes in turn. Of 30 networks, 19 have a steady wait with five paths, and 4 with only four.

A path that has brought 32 KB before its link has measured it is also remembered at that guess. It is then dialled for 2 s in every 6, all evening, but fails its proof and costs no path.

## What was tried

Remembering the guess only after 128 KB did not help: 5 of 10 networks broke, against 4.

Telling a spare's link the low signal that the plan is told left 6 of the 30. But N-phone-63's hall then had 237 steady waits for 99, and fans with a strong spare behind six weak paths had a quality of 0.35 for 0.43.
[That bug's table](n-phone-63-first-trial.md#what-was-tried) has the other attempts. None was taken.

## Cost

None.

## Tests

`TestAFifthWeakPathDoesNotStallAFan` is expected to fail.
