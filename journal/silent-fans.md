# Silent fans, from facts that merge

**The problem.** [The last design](fans-who-leave-in-a-fault.md) took a closed socket for a goodbye (T29-3). It dropped other fans from the status on a guess that they could have returned (K22).
A controller that had been away chose one other's count, by the sizes of their gaps. `fc54d850` has it.

| Question | Options | Chosen |
|---|---|---|
| What is a goodbye? | A new message, or the idle report | The idle report, which every release's phones send. They now repeat it on each new connection. |
| And an app that is killed? | Silent, or gone | Gone, if its path worked to the end. Otherwise a test crowd's end, or a revocation, would raise an alarm for 15 minutes. |
| Can a phone say that it only dials again? | | No. Its kernel drops those bytes when video comes to the closed socket. |
| Who raises the alarm? | Every silent fan, or those for whom a fault shows | The latter. Some fan walks out of reach in any quarter of an hour, so the verdict would never be good, and `can-stop` never yes. |
| How do controllers agree? | Choose one, or merge | Each asks the others every second for what has changed, and takes the maximum. |

So the two signs of a way back, and the size of a crowd, remain. But they now only move a fan from `cut_off` to `unheard`, and are computed when the status is read. Gaps, their sizes, the rosters' hang-ups and the minute's connection are gone.

**A wrong first version** took any report of a path that is up as proof that it worked. On real processes 15 of 20 fans were left after eight flaps: a flap lets an old report through, and then the reset. Its stamp now shows that it was held up.

**Cost.** A call a second between each two controllers, and an entry for each fan who has left in the last 15 minutes. An app that is killed while its edge is paused counts as silent.
So does an app of an earlier release whose fan stops watching during a fault. Controllers of different releases exchange nothing, so an upgrade forgets who was cut off.

## The exact rules

[The manual](../docs/api.md#fans-who-are-cut-off-or-gone) says what to rely on. These are the cases behind it, as of v0.6.0.

They count as `cut_off` until there are signs that they could return, and then as `unheard`, which does not change the verdict. There are two signs: other phones have reached the link for 15 s on end, and an edge that fell silent with them has been back for 15 s.

| Fans who fell silent | Need |
|---|---|
| A tenth of a link's at once, and at least three, of whom half are still away | Both signs |
| Any others | Either sign |
