# N-phone-86: a short dip in a path's rate counted at once if a small fall came before it

Found by simulating ordinary Wi-Fi evenings (`any-wifi` 38). A reading went from 71 to 62 Mbit/s, and 0.6 s later to 6. The phone went under its floor, to two rungs under fair. It caused two of the five breaches in 80 later evenings.

**Cause.** A phone follows a fall of over an eighth only after a second. The small fall started that second, and at its end the peak became whatever the reading then was.

**Fix.** It falls only to the highest reading since.
The change was first taken out, since a fan then waited for 1.15 s on one network of 150 in `TestOnlyATapsFirstSegmentsAreDatedByIt`. That was the meter's error, [N-meter-22](n-meter-22-short-parts-on-a-slow-path.md).

**Test.** `TestADipAfterASmallFallCostsNoRung`.
