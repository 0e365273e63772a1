# Who answers for a late segment

**This design has been [replaced](parts.md).** It fetched whole segments. `7725995` holds it.

**The problem.** [One link's word](one-links-word.md) left the phone with a rule for each lie that had got through: when a
lister is excused and the links that were asked are blamed, when it is not excused after all, 30 s of strictness after a fall,
blame for the only links that have a rung, and 10 minutes of taint after a bad piece from two links. It still failed 9 of 1,600
viewings in which a liar listed segments early and said that it was draining or had no plan. Each time the honest links were
distrusted for lacking a segment that they had never listed. Distrust also cost honest links: one that failed behind a lost packet
had its listing put off and its bytes expected late for 10 s.

**The choice.** A link answers only for its own word, and the phone counts only on promises that a link would answer for.
[The protocol](../docs/protocol.md#what-a-phone-believes) has the rules.

| What went | Why it is not needed |
|---|---|
| Excuses, and blame for the links that were asked | A lister is asked for the manifest at a rung that it can bring, so its claim can always be tested. |
| Strictness after a fall, and blame for a rung's only carriers | A link's wait for a rung that it has not granted says nothing of one that it has. So the fetch falls to that rung in time, with no memory and no blame. |
| Taint | The link that is waited for writes over the other's bytes, so a bad piece of mixed bytes delays nothing. |

It is hardly less code: 275 lines for 289 in the two phones, without comments. The gain is in what a path must remember, which is now
only its failures, and in the tests' limits. They allow one spoiled segment where they allowed three, but for two named lies, and a start of 1 s, not 1.5 s.
All 4,000 random and 1,600 aimed viewings pass. A grant that is too high, beside a full link, was allowed to spoil a quarter of the segments, and now spoils none.

## What went wrong on the way

- **A grant that is too high raised the floor.** The phone then waited for that rung as if for a stop of the network. The floor
  that is held is now never above any link's grant.
- **One link to a piece.** At first the new link's bytes replaced the old one's outright. That ends the race between the two, and on
  `bad-night` the wait's p99 was 0.72 to 0.75 s in three variants, against 0.70 s. With the race kept, and with doubt only of a link
  that has been heard from, it was 0.59 s against 0.58 s on a later tree.

## Honest links behind a lost packet

`TestAHoldOnAnHonestPathCostsNoSegmentButItsOwn` holds a path for 300 to 600 ms every 6 to 10 s, where both paths are needed for the rung.
It counts the segments, in 20 viewings, that met no hold and still lost a rung or stalled.

| Phone | Segments |
|---|---|
| Before | 19 |
| The two rules alone | 19 |
| And no doubt of a link whose bytes flow | 19 |
| And 400 ms for its first bytes | 16 |
| No doubt while bytes flow, and a distrusted link is not the home link | 6 |
| **All three** | 0 |

Taking a distrusted link's listing at once, for the next seq, did as well as changing the home link, but spoiled more segments under
early listings. Before the links' meter was mended for loss, the old distrust was an accidental safety margin: with none at all, quality on
four lossy evenings rose by about 0.01, and time stalled by 8 to 44%.

## Whole evenings

These are simulations, as means over the seeds, with the old phone's figure first.

| Evening | Seeds | `wait_p99_s` | `quality` |
|---|---|---|---|
| `rehearsal` | 1 | 0.105, 0.101 | 0.907, 0.907 |
| 9,000 seats for 24 s | 1 | 0.106, 0.106 | 0.831, 0.831 |
| `bad-night` | 3 | 0.575, 0.567 | 0.892, 0.892 |
| `any-night` 1 | 1 | 0.589, 0.562 | 0.841, 0.842 |
| `any-night` 2 | 6 | 0.276, 0.289 | 0.837, 0.838 |
| `any-night` 3 | 6 | 0.169, 0.172 | 0.894, 0.894 |
| `any-night` 4 | 6 | 0.366, 0.397 | 0.775, 0.775 |
| `any-night` 5 | 3 | 0.588, 0.602 | 0.759, 0.759 |
| `any-night` 6 | 3 | 0.328, 0.317 | 0.774, 0.774 |

The wait on the fourth is worse, in five of its six seeds. We have not found why. No drill was run.
