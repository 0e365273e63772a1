# N-phone-86: a short dip in a path's rate counts at once if a small fall came before it

**This is open.** Found by simulating ordinary Wi-Fi evenings (`any-wifi` 38). A reading went from 71 to 62 Mbit/s, and 0.6 s later to 6. The phone went under its floor, to two rungs under fair.

**Cause.** A phone follows a fall of over an eighth only after a second. The small fall starts that second, and at its end the peak becomes whatever the reading then is.

**Tried.** Falling only to the highest reading since ("phone: try letting no small fall hasten a dip"). That mends the test, but a fan then waits for 1.15 s on network 14 of the 60 of `TestBugOnlyATapsFirstSegmentsAreDatedByIt`.
In a light scene its path of 0.48 Mbit/s was read as 1.8 and then 4.5, so it chose a rung that it could not fetch. It is the meter that erred, though a peak that lasts longer may have kept the phone from beginning again. The change should return once the meter is mended.

**Test.** `TestBugADipAfterASmallFallCostsNoRung` is expected to fail.
