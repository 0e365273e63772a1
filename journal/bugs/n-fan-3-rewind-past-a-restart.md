# N-fan-3: a fan cannot rewind past an encoder's restart

Found by an independent test of the fan page. The scrubber goes back only to the restart, though the origins hold the earlier take.

## Cause

The scrubber stands for one take's media time, and the list of feeds has only a camera's present take.

## What is left

Nothing was tried. The list must name the earlier takes with their dates and windows, and the scrubber stand for capture times.

## Test

`TestBugAFanCanRewindPastAnEncodersRestart`
