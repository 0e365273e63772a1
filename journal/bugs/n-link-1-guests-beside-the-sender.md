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

## Open

An edge that hears no plans cannot tell whether the others do. If they do not, and the sender has failed, it owes every phone the lowest rung. So it lends itself what it needs.
To break the sum, an edge must so be cut off from the controllers, a crowd of hostile tickets must come to it (12 held, on a link with 125 places), and the wire must be faster than the
venue file says. Not built: asking the other edges whether they hear plans.

Tests: `TestBugFansWhomTheirSenderCannotReachPlayOnAtTheBackup`, `TestBugGuestsAndTheSenderKeepToOneBudget`, `TestBugHostilePhonesAtGuestsDoNotMakeFansWait`, and the open `TestBugACrowdAtAnEdgeThatHearsNoPlansKeepsToTheSharedBudget`.

Drilled once after the mend, with 300 seats on three links and three edges and 5% of the phones hostile, every promise held and the slowest 1% waited 0.24 s. The 1.6 s was not drilled again at its own size.
