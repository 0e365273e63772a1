# D22: a loss went unreported if the links restarted too, and adding controllers raised a false alert

## How it showed

With every controller's disk put back and the links restarted, plans were lost with no alert and epochs were used again. Growing from one controller to three raised `KestrelPlansMayBeLost`.

## Cause

Only links could show such a loss, and they kept the newest plan's signature in memory. And an added controller has an empty disk with no founding mark, like one that has lost its disk.

## Fix

A link saves the signed name of each plan (`link/uplink/saved.go`). After a restart it shows that to the controllers, and refuses older plans. It ignores a file whose signature it cannot check.

A replica now writes to the store before it is first ready. An empty disk is no loss if the store has heard from other controllers and never from this one.

## Cost

A link writes 80 bytes each slot, and syncs once for each epoch, apart from its sending loop. After a power cut it may know only an earlier plan of the last epoch.

## Tests

`TestLinksThatRestartStillShowWhatTheControllersHaveLost` and `TestGrowingFromOneControllerToThreeRaisesNoAlert`.

## Attacked

An independent review read the fix and found no way round it. Its tests fail with the fix taken out.
