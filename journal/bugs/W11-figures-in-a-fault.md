# W11: the console's figures misled in a fault

Found by the review of v0.4.0. Twice silence was read as a fact, and twice the plan was read in place of what fans got.

| It said | Cause | Now |
|---|---|---|
| "Stalled 0" with links dead | A fan with no link cannot report, and its report expired as if it had left. | It has left only if it said so, or a living link saw it hang up. |
| Fans who played wait for capacity | The plan had no room for them, but a drained link still sends the lowest rung. | The phone's report tells the two apart. |
| A drain never ended | Phones stay connected to a drained link, so no figure fell to 0. | It ends when every viewer that reaches the link has its whole grant elsewhere. |
| "No leader" after a restart | The others are first asked after 1 s, and the store still named the old leader. | "Not known yet", unless the links or a majority bear the silence out. |

**Options, reasoned and not built.** Counting every expired report as cut off would count each closed tab. Counting only the fans of dead
links would miss a dead radio on a living link, which the roster shows: the connection is still there, and silent. A link's sent rate is no
sign of a finished drain, since it sends in bursts and rescues. A new link state `drained` would have broken callers that switch on the five
documented ones, so it is a field.

**What stays unknown.** Nobody sees a fan leave while it is cut off, so it counts for 15 minutes at most. A controller that starts during the
fault never heard of those fans, and takes the others' count. If all restart, it is lost.

The verdict was made in TypeScript, and the command had none. `Status.Judge` now makes it for all three.

**Tests.** `TestFansWhoLoseEveryLinkAreCounted`, `TestTheVerdictIsTrueInAFault`, `TestAFanWhoPlaysIsNotSaidToWaitForCapacity`, and in
Chromium `TestBothPagesTellTheTruthInAFault`.
