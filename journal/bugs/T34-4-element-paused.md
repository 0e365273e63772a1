# T34-4: the library skipped as much as its element had been paused for

Found by an independent test of the clients and connectors. The element's own controls, or a headset, were enough.

## Cause

Only the fan page listened to the element.

## Fix and cost

The library does, and the page's copy is gone.

## Test

`TestTheLibraryFollowsAPauseOfItsElement`
