# H5: one hung disk and one routine restart stopped all plans

## How it showed

With every sync of one follower held up, it said that it was ready, so `can-stop` allowed another's restart. That one then tried for ever to copy from it, even after `kestrel resume`.

## Cause

A replica stopped after four failed check-ins, but a hung disk fails nothing. Its last known leader stood for good.

## Fix

A replica is ready, or says that it has a leader, only within 8 s of a good check-in. Once its loop has not turned for 8 s, wherever it hangs, it counts as absent. A call to the store returns at its deadline even if etcd does not.

## Cost

For the first 8 s a hung controller still counts, so a restart just then stops plans for the rest of that time.

## Tests

`TestAControllerWhoseDiskHangsIsNotReady` and `TestTwoGoodControllersGoOnBesideOneWhoseDiskHangs`. `TestRandomFaults` hangs disks.

## Attacked

An independent review read the fix and found no way round it. Its tests fail with the fix taken out.
