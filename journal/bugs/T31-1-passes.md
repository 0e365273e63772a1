# T31-1 to T31-5: in a partition, honest phones got 1.7 times a link

Found by a tester, in the mend of [T25-3](T25-3-video-beyond-a-partition.md).

## Cause

A link of 22 places had 26 fans of cameras and 16 of a replay. All 26, those who waited too, went to the edge that had video, which heard nobody and took the whole link. The sender made that edge's claim for it, but lent only what it could spare, and the borrower never heard the answer.

## Options

| | |
|---|---|
| Each side has a fixed part of the link | No side can tell a partition from a dead server, so each death would cost every link that part. Not built. |
| The sender yields a place for each standby | Phones keep none while there are no plans. Fans who waited would take the places of those who play. Not built. |
| **The sender says that it is cut off only to phones for which it sets a place aside** | Chosen (`link/passes.go`). One edge decides both shares, and phones needed no new rule. |

## Results

On real processes, with the tester's cases. After the change the first was run twice, and the others once:

| | Before | After |
|---|---|---|
| 26 and 16 fans: video on the link over 20 s, and at most in 2 s | 1.69, 1.79 | 0.96, 1.06 and 0.95, 1.02 |
| The same with no controllers | Not run | 0.92, 1.01 |
| T31-3, 45 fans of cameras: those who play | 0 | 23 |
| T31-2, a server without video restarts: fans who stall, of 12 | 12 | 0 |

## The other finds

- **T31-2.** The restarted edge listed no camera, so it did not seem cut off, and phones returned to it. It now says that it is. Nor does a phone leave a working edge for one that has sent no list.
- **T31-4.** The pause between searches now ends at a minute. A shorter one would pass the limit of twelve dials in two minutes. So a camera that was off for 30 s can still take as long again to be found.
- **T31-5.** The page took a path at another edge than the sender for no path.
- The changed vectors showed that the port did not round half of an odd pause.

## T32-1: passes of fans who had gone home

A tester found it. With one server dead and a camera stopped, its 21 fans closed the app, and 10 of 12 newcomers waited 31 s on an empty link. With no plans it did not end.
A phone stops watching just before it hangs up, and no review came between the two. The pass is now also returned when the path ends, and in the tester's two cases nobody waits over 1 s. `TestAFanWhoStopsWatchingAndHangsUpGivesUpThePass`

## Open

- Hostile phones and stock players need no pass. That is a limit (N-link-1). A sender that loses its disk while there are no plans is N-link-18.
- N-link-11, which the manual states as a limit (`TestAKilledAppsPlaceIsSetAsideOnlyWhileItMayBeBeyondAPartition`): an app that is killed hangs up, as one that moves does. Its place stays set aside for 32 s, or with no plans until the edge has every camera or hears every edge. A phone that falls silent now gives up its pass. The rest needs phones to keep a standby at the edge that gave the pass, also with no plans. Apps built earlier would then overfill the link.
  No rule of the edge's can mend it. Take one evening on which the silent server is cut off and the phones move there, and one on which it is dead and they are killed. The edge receives the same on both, so it either overfills the link on the first or leaves it idle on the second. [T57-4's limit of time](T57-4-killed-apps-at-a-lone-edge.md) does not apply, since a camera can be found at any moment.
- A phone with two links takes a whole place on each, so fewer may go than would fit.
