# T51-3: with no controllers, fans who had waited took the places of a dead edge's watchers

**Found by** an independent test. An overfull link's edge died, and two runs of five left 1 and 5 of 12 watchers waiting.

**Cause.** Those who wait have no video in hand, and dial first. The dead edge's claims lapsed after 0.75 s, so each of the other two gave them places. A watcher who came later went before them only at its own edge.

**Fix.** For 5 s after an edge's claims lapse, a new place needs room beside the places in them too, less those that fans have brought to this edge (`link/places.go`).

| 160 simulated evenings, with 24 watchers and 24 others on one link | Before | After |
|---|---|---|
| Stalls of over 1 s that ended within 8 s of the fault | 706 | 292 |
| Evenings on which a watcher stalled or waited later | 3 | 1 |
| Their seconds | 55 | 7 |

On real processes, five runs since then left all 12 watchers playing. In two, both with a paused edge, three of them stalled for up to 2.2 s.
The one simulated evening was not traced. Fans with two overfull links are [N-link-10](T41-1-too-many-places-with-no-plans.md), which is open.

**Cost.** On a link that is over half full at the lowest rung, a newcomer may wait out those 5 s.

**Tests.** `TestASilentEdgesPlacesAreKeptForItsFansForAWhile`, `TestASilentEdgesFansWhoHaveFollowedCountOnce`
