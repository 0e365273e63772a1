# N-lab-7: the test of power cuts could kill the controllers of the tests beside it

## How it showed

It was found by reading. A test that stages it fails with "gave up waiting until plans flow", and the controller's log just ends.

## Cause

It was the tests'. A test's controller is killed when the thread that started it ends, so that none outlives a crash. `TestAPowerCutLosesNothingThatWasAcknowledged` takes a thread for its own mounts,
and Go ended that thread with the test. Any controller that the thread had started before, for a test that runs in parallel, went with it.

## Fix

The thread returns to the machine's mounts, and is given back.

## Cost

None.

## Tests

`TestVolumesEndNoOtherTestsController`.
