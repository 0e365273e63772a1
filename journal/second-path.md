# When a phone asks a second path

**The problem.** A link that is busy, one that crawls and one that is dead look alike from a phone. [The old phone](rescue.md) told them apart
with a model of each link's queue, which was most of its size. We wanted one rule, from the deadline alone.

| Rule | Commit | What happened |
|---|---|---|
| Move a late part to another path | `8e92179` | A part that was nearly there began again, behind the other link's queue. Under load every phone left its link for one as busy. |
| **Ask the other path as well, and take whichever comes first** | `592a640` | A false alarm costs a few kB and no time. The median random evening wastes 0.9% of its bytes. |

A path is given two thirds of the time that it had, and the phone keeps at most 0.6 s back, which is a round trip and two lost packets.

**Rescues feed themselves unless the links have a say.** Each status tells the link's slack, and a second path is asked only if its link would serve the
part at once, and clearly sooner than the first. Without that, hard evenings had 15 long stalls in 10,000 viewings and not 2.3.

**We thought that a late path should be avoided for some seconds.** That moved its load to the phone's other link, off the plan's split, and made that one late.
No bench at all was better than a long one ([the table](parts.md#what-each-rule-buys)). It is now one slot: long enough to deal the path's other parts elsewhere.

**A link that carried only slices could spoil every part and never be blamed.** We had thought that asking one path alone for a failed part would show
who was wrong. But that path is the fastest, and a slow link is never it. One fan in 160 random evenings fetched every part twice for 10 s, and
stalled. The phone now keeps the failed pieces, and compares them with the part once that has passed.

**A path that has sent wrong bytes** is down until it has brought one small part intact (`844cdf9`). Before, it was tried again with real parts, and each try
was a chance of a stall. With the link's bound on bytes in flight, from the same commit, the worst evening's long stalls fell from 15 to 3.

## The rules for a late or wrong path

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

A phone does not guess when a piece will come. It knows when the piece must be there, and waits for as long as another path could still bring it: two
thirds of the time, or all but about 0.6 s if that is more. It then asks that path too, and takes whichever comes first. It asks only a link whose slack says that
it would serve the part at once, or rescues between busy links would feed themselves. Nor does it ask a path that would be both too late and later than the first. But an idle path always helps one that has under an eighth of its share, unless its link is overloaded.

| A path that | Is | Until |
|---|---|---|
| Is late with a part, unless its link is merely busy and no other can help | **Benched**: its later parts are dealt again, and it gets only what the others have no room for | A slot has passed |
| Leads to a link that is jammed, has no plan, or is draining | Benched | That changes |
| Is silent for 0.9 s and two round trips, or leads to a link that lacks the take | **Down**: it gets nothing | That changes |
| Leads to an overloaded link that has no place for the fan | **Resting**: it gets reports but no subscription, counts as up for the plan, and may be silent for 4 s longer | The link says otherwise |
| Sends a header that no origin signed, or a part that fails its check | Down, and reported as corrupt | It has brought one part of the lowest rung intact, which is not played |

A part that fails with slices from several links is asked again of one alone. Once it passes, the phone compares the first pieces with it, which shows who was to blame.

Only headers and statements are signed. All else that a link says is kept with its path, and ends with it. Where links differ, the phone goes by the youngest fresh
grant's split, but by each link for its own share if that is less, and by the shortest ladder and the longest delay. So a phone with one honest link plays on, whatever another
sends. The threat model says what a stolen link can still do.
