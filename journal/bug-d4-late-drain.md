# D4: a confirmed undo was overwritten by an earlier try of the drain

## How it showed

`kestrel drain` gave up on a controller that was cut off or paused, and succeeded on another. After `--undo`, the first try arrived and drained the link again.

## Cause

The write had no condition, and a request can wait for any time in a socket or in Raft.

## Fix

Each link's wishes are numbered, by etcd's version of the key `wishes/LINK`. A wish is stored only if it is the next, and uses its number up even if it changes nothing. The command and the console read the
version from a majority first. For a call that names none, the controller reads it, and writes only if the caller is still there.

## Cost

One more round trip for each drain. A call with no version that the network itself holds up can still land late, as `docs/api.md` says.

## Tests

`TestBugADrainThatWasUndoneDoesNotComeBackAfterAPause`, `...AfterACut`, `TestBugALateTryOfADrainIsRefused` and `TestHistoryOfDrainsUnderRandomFaults`. The console's tests refuse a wish with no version.

## Attacked

An independent review gave up calls with no version on a paused controller, had the opposite confirmed, and woke it: `TestBugACallThatWasGivenUpIsNotStoredByAControllerThatWakes`. None of 720 was stored.
A call with no version whose caller seems to be still there is stored however late it arrives. Nothing in it says how old it is.
The two first tests pass even with the version ignored, since the command now gives up at its read. `TestBugALateTryOfADrainIsRefused` is the one that fails then.
