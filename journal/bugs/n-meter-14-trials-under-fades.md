# N-meter-14: where most paths have faded, trials of a whole wire cost fans a rung

**This is open.**

## How it showed

An independent review of [trials](n-meter-10-sag-under-a-little-loss.md) played 20 halls with fades and no sag, on three networks each. Six evenings broke promise 5, against two with probes.
They were played again after [N-meter-11](n-meter-11-ordinary-evening-sag.md)'s mend, with trials and with none.

| | Broken, with trials | With none | Segments two rungs under, with trials | With none |
|---|---|---|---|---|
| The 20 halls, on three networks | 6 | 3 | 11 | 4 |
| The worst of them, on 12 | 9 | 0 | 17 | 0 |

In that hall, 31 of 32 paths to a link fade within a second to between 330 kbit/s and 3 Mbit/s, under 1% loss. Unlike in [N-meter-9](n-meter-9-restart-beside-weak-paths.md), no link restarts.

## Cause

So many fades at once look like a sag, so the link suspects its wire and tries it. With that turned off the hall holds. The harm is in what the link announces: a sudden fall is believed before the verdict, so the plan and the phones hear of
about 50 Mbit/s in place of 191. Holding back for the trial costs no rung by itself.

## What was tried

Making no trials mends it, but only a trial can find a slow wire. Before there were trials, 30 of 48 halls with a sag broke, and with them 5.
Judging a trial by the median path ([N-meter-12](n-meter-12-a-liar-hides-a-sag.md)) changed nothing here: 9 networks of 12 still break.

A second review built each of these, and played that hall on 12 networks.

| Change | Broken | Segments two rungs under |
|---|---|---|
| None | 9 | 17 |
| A trial holds back by only a tenth | 9 | 17 |
| It does not stop writing while the queues empty | 11 | 20 |
| A wire that has been cleared is left alone for 27 s | 9 | 16 |
| A fall is announced only after the verdict, unless it is to under a third | 3 | 6 |
| Every fall is announced only after the verdict | 0 | 0 |

The last two were taken out, since true sags are then heard of too late, and a stall is worse than a rung. Both fail `TestOthersHearOfASagOrADeathButNotOfAStop`.
With the first of them a fan waited 1.3 s in `TestASagIsSeenOverMixedPathsWithALittleLoss`. With the second, 16 evenings with a deep sag had 4 steady waits in place of none.

## Cost

None.

## Tests

`TestTrialsOfAWholeWireCostFadedFansNoRung` plays that hall, and is marked as expected to fail.
