# N-link-1: guests sent beside the sender's whole budget

A tester's full-size drill once had edges send more on a link than it declared, and hostile phones at other edges made honest fans wait 1.6 s.

Each edge had a whole budget for the link. A guest gave each phone only the lowest rung, after a burst of 7 s of it, but nothing bounded the sum, and the sender knew nothing of it.
Only the wire kept the total down. An edge that saw half of the wire could also declare too little, which is the likely cause in the drill. That was not reproduced.

Simulated: 60 honest fans fill 100 Mbit/s and tap a replay, while some hostile phones stay at the two other edges and report nothing.

| Hostile phones | Promise 1, if the wire would carry 200 Mbit/s: before | After | The slowest fan's wait if it carries 100, s: before | After |
|---|---|---|---|---|
| 0 | Holds | Holds | 0.02 | 0.02 |
| 3 | Holds | Holds | 0.82 | 0.35 |
| 12 | Broken | Holds | 0.21 | 0.27 |
| 30 | Broken | Holds | 0.55 | 1.11 |
| 60 | Broken | Holds | 8.5 | 0.23 |

Each cell is one network, and the waits are noisy. What is left of them is the wire's queue, in the second before the sender hears of a burst.

- **Guests have one slot's bytes in any four between them**, three quarters of it the backup's. That is what promise 1 leaves over, so it needs no message.
- **The plan tells the sender what they sent**, and it takes that out of its pace and its offer. By itself this would keep no bound, since it comes a second late.
- **A guest that needs more borrows it through the plan.** At first (41b9aebc) it had only its part, and a tester found that fans whom their sender could not reach then stalled for good.
  Letting the guest take what it asks for, with no answer, let 60 hostile phones starve the honest ones for 22 s. So the leader lends only what the sender's own phones leave at 1.5 times the lowest rung,
  unless [the wire carries the lowest rung for all](T12-2-guests-on-a-tight-wire.md).
- **An edge with no grants declares the whole link.**

## Edges that hear no plans

At first an edge whose plans were overdue lent itself what it needed, since it could not tell whether the others had any. That was listed as one case. Trying its neighbours showed four, each with 60 hostile phones
on a wire that would carry twice its `kbps`:

- at a guest that is cut off from the controllers;
- at a sender that is, and so keeps its whole budget beside its successor's;
- at guests, with no controllers at all;
- at guests that hear plans, while the sender is cut off or paused, and so does not learn of their loans.

Now the edges tell each other what they keep of each link, after each plan or else once a slot (`core/loan`). An edge without grants takes only what the others have not kept.

| Option | |
|---|---|
| Ask the other edges only whether they hear plans | Not built. It mends the first two cases, and leaves honest phones at such an edge with no loan. |
| Reach the controllers through another edge | Not built. It does nothing when there are none. |
| Borrow only with a majority of the edges | Not built. The last server of three could not carry the hall. |
| **Claims** | Chosen. They need no majority, and a sender with a plan never waits for them. |

The most that all edges sent in four slots, in slots' bytes, of which promise 1 allows 5. The first column is the worst of 45 evenings with a guest cut off, no controllers or no fault.
The second is of 48 on which an edge is cut off, killed or paused, at six moments around the crowd's two bursts.

| Each row adds to the last | | |
|---|---|---|
| Claims, for edges with overdue plans | 5.16 | Not run |
| A guest sends its own part or its loan, and not their sum | 4.78 | 6.37 |
| The plan's loans, and a sender that waits for its grants, go by the claims too | 4.77 | 5.26 |
| What an edge gives up is free only from its next claim on, and a new sender leaves room for guests at once | 4.77 | 5.11 |
| A new backup gets the backup's part only after four slots | Not run | 4.92 |
| A sender with a plan frees room at once after all, and a guest on a full wire is paced | 4.77 | 4.84 |

The second and fifth rows were wrong guesses put right. The fifth slot had been spent twice: on the guests' own parts, and on the phase between edges' slots, for which it is meant. And two edges had each used the backup's part within 2 s.
The bound is measured, and not proven: a handover still uses some of the fifth slot for its phase, beside the guests' small parts.

The wait for the next claim had been costly. When a sender loses 13 or all 30 of its phones, whose lowest rung takes 60% of the wire, it stalled them on nine runs of twelve, for up to 1.3 s.
Now two runs have stalls, as before the claims. But the longest is 0.69 s, where it was 0.09 s. That was not traced.

## What cannot be mended

An edge that hears no other server cannot tell that from their death. [The argument](../bytes-beyond-a-partition.md) has a page of its own.

Tests: those in `lab/sim/guest_test.go` that name the budget, of which `TestCrowdsThatEachFillALinkKeepToItsBudgetAcrossAPartition` is open. `TestWithNoControllersFansPlayOnAtWhicheverEdgesTheyReach` is the first evening.

## Can guests do without the fifth slot, and without fractions?

A guest that serves at once, beside a sender that may be silent and still sending all of its budget, must exceed the budget for a while. So it either waits, or the sender always leaves room, or the promise allows for it.

| Simulated, `edge-faults` with 450 seats on six links, one network | The wait at p99, s | Stalls of over 1 s | The longest, s | Quality |
|---|---|---|---|---|
| Before the claims | 0.21 | 0 | 0.19 | 0.919 |
| **With them** | 0.22 | 0 | 0.06 | 0.918 |
| No own part: a guest sends only what it is lent | 1.23 | 26 | 1.44 | 0.919 |
| Equal parts for all guests, and nothing kept back | 0.24 | 0 | 0.46 | 0.918 |

The last two are one-line changes of `guestBytes`. So the own part stays, and the backup's three quarters of it. But a guest now asks for all that it needs, so the fifth slot is only what it has before an answer, or after a refusal.

## What it costs on match night

These runs, and those of the last table, are from before the last row of the first.
Simulated, `edge-night` with 2,700 seats waits 0.083 s at p99 before all this and 0.075 s after, at qualities of 0.925 and 0.927, on one network. With 450 seats on six links, five networks gave 0.31 to 0.54 s before, and 0.25 to 0.68 s after.

The claims have not been drilled. Drilled once after the first mend, with 300 seats on three links and three edges and 5% of the phones hostile, every promise held and the slowest 1% waited 0.24 s. The 1.6 s was not drilled again at its own size.

## Passes across a restart

Reading found that a sender with no plans forgot its [passes](T31-1-passes.md) when it restarted or lost its last origin, and then filled the link beside the phones that had left.
It now keeps them while it is deaf, and saves them in the file `passes` within 250 ms of a change. That costs one synced write at each start. A damaged file is logged and ignored, since no safe guess serves anybody.
`TestASenderThatRestartsWithNoPlansStillLeavesRoomForThoseWhoLeft` and `TestPassesOutlastARestartUnlessTheirFileIsDamaged` show it. It was not tried on real processes.

## A one-way cut

An independent test lost only the sender's packets to the other servers, on an overfull link. The edges wrote 1.27 to 1.39 times the link over 2 s, with honest phones, in three runs of four.
Such a sender gets plans for a second longer, so its phones have not left when the next sender's grants begin. It then also served those with no place, which [N-link-7](n-link-7-places-with-no-plans.md) has ended. One run since gave 1.24, which shows no mend.

0c7867c9 had the edge take no plans from a controller that had left two batches unanswered. Two runs then gave 1.34 and 1.40, so it was taken out. That cause was a wrong guess: the peak came 5 s after the cut.
About a third of the phones were then at the cut-off edge. In a run of another cut, phones that had reached the new sender went back, probably after a late part on the jammed wire.
Forbidding that gave 1.24 and 1.29, and was not kept. A trace had half the phones leave within 2 s of the last grant, and the rest only 3 s later. The simulation does not show it.
