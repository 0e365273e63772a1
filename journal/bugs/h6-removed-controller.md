# H6: removing or renaming a controller crashed the others at every start

## How it showed

If the controller that left had restarted shortly before, the others panicked with "failed to update; member unknown".

## Cause

etcd announces each start in the log. The log was replayed under the new list of members, which lacked the one that had announced itself.

## Fix

When a log is written to disk, such an entry of a controller that the venue no longer lists is emptied, and keeps its place.

## Cost

None.

## Tests

`TestControllersStartAfterOneIsRemovedOrRenamed`.

## Attacked

An independent review read the fix and found no way round it. Its tests fail with the fix taken out.
