# N-phone-63: the first trial of a weak spare can stall a fan who needs all its paths

**This is open, but rare.** Since [spares are held, and not swapped](../spares.md), its hall breaks on 2 networks of 200, and on none of its first test's 20.

One such wait was traced, on network 10 of a phone without [N-phone-73](n-phone-73-heavy-scene-on-full-links.md)'s forecast, which breaks on 4 of 200. A spare's trial timed it rightly, at 125 kbit/s.
A second later the phone believed its link again, whose status still told the first guess of 20 Mbit/s. So it preferred that spare to a path of 270 kbit/s.
Ignoring a status that tells exactly the guess left 2 of 200, one of them new. That alone is no mend.

With [N-check-7](n-check-7-slow-wire-in-an-ordinary-hall.md)'s mend the hall broke on 7 networks of 100, one of them pinned. Four causes were traced and mended:

- That status. The phone now ignores the guess from a link whose path it has timed.
- A trial's last round was topped up, so the spare's first real parts waited behind a second of bytes.
- A shaper lets a train pass at once. The link took the silence that pays for it for a rate of 20 to 50 kbit/s (`TestTheSilenceAfterATrainIsNotTakenForACrawl`).
- A path kept the guess of 20 Mbit/s for 6 s while its wire was in doubt. Any sample now replaces it.

That leaves 3 of 200. In the one that was traced, a fan whom its first seconds had put far behind gave up a segment that had begun to play.

The rest is from while spares were swapped.

It is what is left of [N-phone-61](n-phone-61-trials-of-a-dead-link.md).

## How it showed

Four fans cannot read their signals. Each has four paths of 300 kbit/s, needs three or four of them for the lowest rung, and reaches two or four more links at 30 or 120 kbit/s.
Of 16 such evenings, 12 broke promise 5, with 29 steady waits. Before N-phone-61's mend 13 did, with 38. With four paths of 1.5 Mbit/s none did, before or after.

## Cause

A spare that has never been tried takes the weakest path's place as soon as its link answers, and only then shows its rate.

A trace shows that most such changes come in the first 14 s, and in chains. A link that is told no signal writes as for 20 Mbit/s, so a weak path chokes and goes silent.
A silent path counts as carrying nothing, so any spare takes its place, with no proof. That one chokes in turn, and the phone can give up several paths of 300 kbit/s within a second.

## What was tried

Trusting a spare only after 48 KB changed nothing in N-phone-61's evenings. Four more changes were built, alone and together:

- **Proof.** Every spare with no signal must bring video before it takes a working path's place.
- **Silent proof.** So must one that would take the place of a path that is silent but connected.
- **Silent counts.** Such a path counts for its last rate.
- **Low guess.** A spare's link is told the low signal that the plan is told, and so does not choke it.

These are the evenings that broke promise 5, of 30 with four fans and no signals. The last two halls have a path of 20 Mbit/s as their last spare.

| Change | This test's | [N-check-13](n-check-13-fifth-weak-path.md)'s | Four of 300, and one of 120 kbit/s | Six of 150 kbit/s |
|---|---|---|---|---|
| None | 28 | 19 | 0 | 0 |
| Proof | 23 | 20 | 10 | 0 |
| Proof, silent counts | 4 | 15 | 19 | 21 |
| Low guess | 30 | 6 | 1 | 0 |
| Proof, silent proof, low guess | 1 | 2 | 14 | 16 |

Each weak spare that must prove itself takes 2 s, so a strong one behind it is found too late. The last row mends this bug, but harms the fans for whom spares are kept. None was taken.

## Cost

None.

## Tests

`TestTheFirstTrialOfAWeakSpareDoesNotStallAFan` passes. `TestAWeakSpareStallsNoFanOnAnyNetwork` plays more networks, and is expected to fail.
