# N-doors-12. An edge that was cut off kept hls.js frozen

**Found by** an independent test of the players (T34-12). hls.js played nothing, and reported no error.

**Cause.** The edge steered by its last plan, in which it was the sender.

**Mend.** One that hears no origin and has no plan puts its backup first. If all edges are so, players move once for nothing.

`TestASenderThatHearsNoOtherServerSteersItsPlayersAway`
