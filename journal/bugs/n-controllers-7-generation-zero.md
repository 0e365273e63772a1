# N-controllers-7: a hypervisor's count of zero passed for no count

## How it showed

In a review of the mend of [N-controllers-3](n-controllers-3-machine-snapshot.md). A machine is restored for the first time, and the controller exits. If the next process cannot read `/dev/vmclock0`,
it takes up the note from before the restore, and the old disk passes for proven.

## Cause

Hypervisors count from zero, and a process with no device also noted zero.

## Fix

A note has one more than the counter.

## Cost

A controller that gains or loses the device between two runs counts once as if its machine had restarted.

## Tests

`TestAProcessThatCannotReadTheCounterTakesUpNoNoteThatHasIt`.

## Attacked

An independent review found no fault by reading, and the test fails without the fix. It had no real device.
