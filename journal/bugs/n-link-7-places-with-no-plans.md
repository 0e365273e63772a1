# N-link-7: with no controllers, watchers lost their places to those who waited

Found by an independent test of the control plane. With 23 places and 37 fans, each watcher got 14 s of picture in 20 once two controllers were killed.

**Cause.** Only a fresh plan could turn a viewer away. With none, the link gave all the same share.

**Fix.** A link with no plan gives out places itself (`core/link/places.go`). Those who had one keep it, and the others get what is free, by the solver's reserve, in the order in which they came.
The first try still stalled watchers 141 times in the simulation. The stalls went once the link also told a refused phone that it waits: a phone that is not told takes its edge for dead, and tries each in turn.

**Cost.** With no plans a fan can now wait, where all used to stutter. A phone that comes from another edge and says that it was playing is believed.

**Tests.** `TestBugWatchersKeepTheirPlacesWithNoControllers`, `TestPlacesThatFallFreeWithNoControllersAreGivenOut`, `TestAWireThatHealsWithNoControllersHasItsPlacesAgain`.
