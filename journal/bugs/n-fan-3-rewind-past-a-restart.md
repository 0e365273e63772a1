# N-fan-3: a fan cannot rewind past an encoder's restart

Found by an independent test of the fan page. The scrubber goes back only to the restart, though the origins hold the earlier take.

## Cause

The scrubber stands for one take's media time, and the list of feeds has only a camera's present take.

## Fix and cost

The list names each camera's earlier takes, with their dates and ends, and the page takes a time outside the take on the screen to the same instant in another. Edges forgot a replaced take after 30 s, whatever the window, and now keep it as long as the origins do. A take with no capture times cannot be placed, and is not reached.

## Test

`TestAFanCanRewindPastAnEncodersRestart`
