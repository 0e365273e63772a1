# T42-1: watchers at a cut-off sender lost their places for good

Found by an independent test. The sender of an overfull link was cut off from the other servers for 8 s. In 6 cuts of 6, 2 to 4 of the first watchers then waited, and fans who had waited played.

**Cause.** Their phones played on at that edge, and reached the next sender only after up to 6.5 s. Their reports expired after 3 s, and the solver remembered nothing of a viewer with no report.

**Fix.** While any link turns fans away, the solver notes the tenure of each viewer who loses a place for want of a report or a path (`solver/places.go`). One that returns within a minute, still playing, counts as a holder, and the last to come give way.
Keeping the place free for longer would have left it idle for fans who have gone home.

**Cost.** A fan who waited may play for some seconds, and then wait again. Radios have no tenures, and give places by cost.

**Open.** Only the leader knows tenures. On real processes the leader can change again as the cut heals, and 2 runs of 3 then lost one watcher each. Plans would have to carry the absent viewers.
A new leader could believe a stranger that says it was playing. But all its holders have the same tenure to it, so it would put out any one of them, and most likely another watcher. So plans would need each grant's tenure too. That change of the stored plans was not built.

**Test.** `TestWatchersWhoWereNotHeardGetTheirPlacesBack`.
