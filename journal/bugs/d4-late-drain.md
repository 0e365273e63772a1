# D4: a confirmed undo was overwritten by an earlier try of the drain

## How it showed

`kestrel drain` gave up on a controller that was cut off or paused, and succeeded on another. After `--undo`, the first try arrived and drained the link again.

## Cause

The write had no condition, and a request can wait for any time in a socket or in Raft.

## Fix

Each link's wishes are numbered, by etcd's version of the key `wishes/LINK`. A wish is stored only if it is the next, and uses its number up even if it changes nothing. The command and the console read the
version from a majority first. A call that names none is redirected to an address with the version, which only a caller that still waits will follow.

## Cost

One more round trip for each drain. A script that names no version and follows no redirect, such as `curl` without `-L`, gets 307 and an error's body, and drains nothing.

## Tests

`TestADrainThatWasUndoneDoesNotComeBackAfterAPause`, `...AfterACut`, `TestALateTryOfADrainIsRefused`, `TestALateCallWithNoVersionOverwritesNoUndo` and `TestDrainsHoldUnderRandomFaults`.

## Attacked

An independent review gave up calls with no version on a paused controller, had the opposite confirmed, and woke it: `TestACallThatWasGivenUpIsNotStoredByAControllerThatWakes`. None of 720 was stored.
But the controller then read the version itself, so a call whose caller only seemed to be still there was stored however late it arrived. A second review mended that with the redirect.
Refusing such calls outright would have broken every script, and the tests that first showed D11.
The two first tests pass even with the version ignored, since the command now gives up at its read. `TestALateTryOfADrainIsRefused` is the one that fails then.
