# N-link-7: with no controllers, watchers lost their places to those who waited

Found by an independent test of the control plane. With 23 places and 37 fans, each watcher got 14 s of picture in 20 once two controllers were killed.

**Cause.** Only a fresh plan could turn a viewer away. With none, the link gave all the same share.

**Fix.** A link with no plan gives out places itself (`core/link/places.go`). Those who had one keep it, and the others get what is free, by the solver's reserve, in the order in which they came.
The first try still stalled watchers 141 times in the simulation. The stalls went once the link also told a refused phone that it waits: a phone that is not told takes its edge for dead, and tries each in turn.

An independent test of that mend then found fans refused on a nearly idle link (T39-1, T39-2). It had guessed what a place takes: a whole one for a fan whose replay had ended, and half for one who took nearly all from another link.
A place now counts for the playing time that its viewer is sent. If that grows again, those whom the link admitted last wait again.

**Cost.** With no plans a fan can now wait, where all used to stutter. A phone that comes from another edge and says that it was playing is believed.

**Tests.** `TestWithNoControllersAPlaceCountsOnlyForWhatItTakes`, `TestWatchersKeepTheirPlacesWithNoControllers`, `TestPlacesThatFallFreeWithNoControllersAreGivenOut`, `TestAWireThatHealsWithNoControllersHasItsPlacesAgain`.
