# N-supply-10: a severe overload now and then had too many fans wait, or cost an epoch

## How it showed

`TestFansWhoWaitStallNobodyAndAllRecover` holds on its own network. With 0.006 cores for each link it failed on 7 of the networks 1 to 120. On six, 53 to 55 of the 60 fans waited, where it allows 52.
On one the epoch changed. On none did a fan stall after the hall had settled. With 0.008 cores it held on all of the networks 1 to 40. After later changes to phone and meter, the first from 41 on to fail was 103.

## Cause

A trace of each tick showed three.

| Cause | Fix |
|---|---|
| A round of statuses made a tick so long that every path was due another. Such ticks lasted over a second and sent no video, for up to 10 s. Batches came so late that the controllers hung up, and a standby that heard the link again before the leader did took over. | For 2 s after a tick of over 250 ms, a phone that has heard of the overload is sent a status only every 4 s, as one that rests is (`Path.patient`). |
| Places were cut by an average of what the link had sent in those ticks, though it was by then sending twice that. | The last slot counts, if it sent more. |
| Places were cut again while the link was sending half as much again as they need, to refill buffers. | A cut then has up to 8 s to show, and not 4. |

## Fix

The table above has each. These are simulated squeezes that failed the test:

| Cores of each link | Before | After |
|---|---|---|
| 0.006 | 7 of 120 | 1 of 700 |
| 0.008 | 0 of 40 | 0 of 100 |
| 0.004 | 16 of 16 | 8 of 16 |
| 0.003 | 16 of 16, 11 with a new epoch | 16 of 16, 2 with a new epoch |

With 0.006 cores, 42 to 49 of the 60 fans now wait, where the test allows 52, and the epoch never changed.

One drill of each version had 300 seats on 3 links with 0.13 cores, on a machine that was too small for the phones. From 16 s into the squeeze, 66 to 92 fans played before and 84 to 135 after, with 50 and 58
stalls of over 1 s. Neither had a new epoch, and nearly all played 2 s after it.

Three things were tried and left out. Never to cut while the link sends more than its places had it fail for 12 s at just under what they need. Cuts of an eighth took a round too many. Cuts of a third had more fans wait.

## What is left

On the one network in 700, a link needed three cuts, and the third took two fans' places 18.0 and 18.3 s after the squeeze began, where the test allows 18. The first cut of a sudden squeeze goes by an average
that still holds what the link sent before it, since its first long ticks send too little to go by.

## Cost

A phone takes its path to such a link for down until the next status or piece. In a heavy scene, a second cut in places can come 4 s later than it did.

## Tests

`TestALinkWithVeryLongTicksWritesToIdlePathsSeldom`. `TestASqueezedHallKeepsItsLeaderAndAnEighthOfItsFansOnEveryNetwork` plays 160 networks, and
stays marked for what is left, since any change of a message draws them anew.

## Attacked

In an independent review, 2 of the networks 1 to 720 failed in the same way with 0.006 cores, and 2 of 40 with 0.005. None was among the test's 120, so it now plays those 40 too, with 0.005 cores.

`Path.patient` was tried in halls whose fans have one link each, on 12 networks with each of 0.004 and 0.006 cores. With it, fans had 31% and 13% more stalls of over 0.5 s, none beginning over 18 s into the squeeze, and 2% and 6% less time
without a picture. Where only one of two links was squeezed, on 3 networks, it cut the stalls from 25 to 4. It never applies to a stock player, which is sent no status.

Three squeezes of 1.5 s to 0.002 cores changed the epoch on 10 of 12 networks, and on 11 without `Path.patient`. That is [N-supply-3](n-supply-3-hardly-any-processor-time.md).
