# Edges kept links that they served badly

Found by a tester, on real processes. The design is in [placement](../placement.md).

| | Fault | Cause | Now |
|---|---|---|---|
| T4-2 | A slow backhaul stalled its fans all night | The leader heard only of deafness | The edge says when its newest part is 1 s old, and is compared with the others. The store's own "slow" came 4 to 10 s late, since the news waits behind video. The longest stall is 1 s |
| T4-2 | So did a slow port | Each link blamed its paths | An edge loses its links if they alone are all narrow |
| T4-3 | A link that its sender could not reach never moved | Phones were counted by edge | They are counted by link too |
| T4-9 | The hall stalled beside a drained edge that was well | Drained ranked under deaf | It ranks above |
