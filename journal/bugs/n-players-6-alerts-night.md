# N-players-6: the night of alerts did not apply the fault of `KestrelSlotsSlow`

## How it showed

`TestNightAlerts` failed, since that alert never fired. No solve and commit had taken over 31 ms, and the alert is for 250.

## Cause

The night stopped all controllers for 0.27 s, let them run for 1 ms, and stopped them again. A slot is timed from the start of its solve, so a stop counts only if it
strikes those few milliseconds. The fault is the night's: the alert is for a slow solve or a slow commit, and there was neither.

## Fix

For the same 100 s, strace holds up every sync of every controller by 120 ms, as slow disks would. Of 185 plans, 123 then took over 250 ms, where the alert needs one in ten. The alert fired, as did the other 12, with no change to the product.
The leader changed twice meanwhile, which is too few to fire `KestrelLeaderFlapping` before its own fault.

## Attacked

An independent review read the change, and did not run the night again. The alert, its threshold, the 100 s and the assertion are the same, and a slow disk is the fault that the alert's advice names.

## Cost

The night needs strace, which `make promises` installs.

## Tests

`TestNightAlerts`, by `make promises RUNS=night-Alerts`.
