# D11: a controller's status gave wrong drains after a restart, a cut or a pause

## How it showed

A controller that had not caught up said that no link was drained. One that was cut off, or had just woken, gave the drains of long ago.

## Cause

The status took them from the controller's own replica, ignored the store's error, and was cached.

## Fix

Each call reads the drains from a majority, and leaves `drain` out if it cannot. The console then hides its button, and `kestrel status` asks the next controller or prints a warning.
A survey that was made before the process stood still is made again.

## Cost

One read from a majority for each status. `drain` may be missing from the API's answer.

## Tests

`TestAControllerThatHasNotCaughtUpDoesNotDenyADrain`, `TestAControllerThatIsCutOffGivesNoOldDrains`, `TestAControllerThatWakesGivesNoOldDrains` and `TestDrainsHoldUnderRandomFaults`.

## Attacked

An independent review ran `TestDrainsHoldUnderRandomFaults` on seeds 4101 to 4120, with three and five controllers, four rounds and a core for each hall. All 40 passed, with no wrong drain in any status or plan.
An earlier run of those seeds, with seven halls on two cores, had failed with "no plan for 30s": the controllers' questions to each other timed out.
Seven of them on two cores that ran nothing else passed, and so did 25 rounds of seed 4117. `make faults` gives the test 25 rounds, like `TestRandomFaults`.
