# N-meter-20: one late write had a strong path on a radio called weak for 2 s

Found by simulating ordinary Wi-Fi evenings (`any-wifi` 79). A phone of 168 Mbit/s was told that its path carried 1.5, and went under its floor, to two rungs under fair.

## Cause

On a busy radio a path is measured to carry only its share. So the link tells it more, unless it has fallen behind the others. But one overdue write, as after a lost packet, counted as that for 2 s. That outlasts the second for which a phone ignores a dip.

## Fix

The measured rate is told only while the path still has a late write (`could`, in `link/radio.go`).

## Test

`TestAPathThatHasCaughtUpIsNoLongerCalledWeak`.
