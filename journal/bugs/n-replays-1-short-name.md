# N-replays-1: a short name could delete another replay than was meant

Found by an audit of the code and the journal. With one origin away, the name meant the other's replay, though fans were shown both.

**Cause.** Only the edges had heard both origins, and nobody asked them.

**Mend.** An edge that has two plays of one name gives each origin their signed statements. The short name is then refused, with both full names.

**The rest was mended in v0.6.0** by [the origins' log](../origin-log.md#short-names). Until then, a replay that no running node knows of was in no list, so the name meant the one that was.

Take two evenings on which `o0` is away and `goal` is cut at `o1`. On the first, `o0` is dead. On the second it has cut its own `goal`, which no running edge has heard of, and has then died. Every running node holds the same bytes on both, and gets the same request.
The manual promises that on the first the replay is withdrawn for good. So it is on the second too, unless a mend changes both:

| Option | Result |
|---|---|
| Hold an unsettled replay in place of deleting it | Built, in the commit "origin: try holding a replay that a short name may not mean", and reverted. The marked test passed, but 2 of the origin's tests and 6 of the simulation's failed. Edges keep no hold and a hold reaches no twin, so a late origin kept its take of the withdrawn cut. |
| Refuse a short name that is not settled while an origin is away, and give the full one | Built, in the commit "origin: try refusing a short name that is not settled while an origin is away", and reverted. The marked test passed. But it refused every replay that was cut beside a dead origin, for which earlier manuals promise success with a `doubt`. Two of the origin's tests failed, and so did the script of [N-replays-6](n-replays-6-repeated-command.md). A program that follows those manuals would leave the footage on the air. |
| Hold it, and give the edges a signed withdrawal of the name alone | Not built. It needs a new record for uploads, and a rule that deletes the held take once the origins have met. |

**Cost.** One more kind of message. Such a withdrawal needs a second call.

`TestAShortNameDeletesNothingWhileItMayMeanAnAbsentOriginsReplay`, `TestAShortNameDeletesNothingWhileNoRunningNodeKnowsItsOtherReplay`
