# H3: every live viewing ended for good when both origins restarted

## How it showed

The origins and the encoder lost power, and the encoder was the last to return. No phone played again until its fan tapped. Also, 11 taps of 150 on a camera ended at once if the fan had just left a withdrawn replay.

## Cause

Links forget a take that no origin has, and the phone took their lacking it for a withdrawal. It also counted statuses that were about the viewing before.

## Fix

By [signed statements](s6-lying-link.md): only a signed removal ends a viewing, and never one of a camera by its short name. What a status says of another viewing is dropped as it arrives.

## Cost

A fan who watches a camera that never returns stays in the plan until leaving.

## Tests

`TestALiveViewingOutlastsOriginsThatHaveForgottenItsTake`, `TestAViewingOfAWithdrawnCameraGoesOnWithItsNextTake` and `TestAWordOnTheLastViewingDoesNotEndTheNext` in virtual time. With real processes,
`TestALiveViewingOutlastsARestartOfOriginsAndEncoder`, `TestALiveViewingOutlastsARestartOfTheOriginsAndItsEncoder` and `TestThePageFindsACameraThatReturnsAfterTheOriginsRestart`.
