# N-plan-11: a good path that failed for a moment was given up for good

## How it showed

An independent review of [N-plan-8](n-plan-8-fifth-link.md)'s mend gave six fans six links each, with one good path. Its link died for 5 s, or the path faded for 6 s. All 16 evenings broke promise 5,
with 482 segments two rungs under fair. N-plan-8's own hall also had a steady wait on 22 networks of 72.

## Cause

Both came with the spares. A path that was down or faded was the weakest, and was given up. It was remembered as it then was, so no later trial chose it.

A spare with no signal was reported like any such path, which the plan takes for 20 Mbit/s. So each trial of a crawling one had the top rung granted, and the fan stalled on it.

## Fix

After 4 s, a path that was given up promises again the most that it has shown. A spare that was connected and showed nothing is not tried again: doing so kept a slot in trial for ever, and fans waited. The plan is told that a spare with no signal carries twice what the path that it replaced did, and at least the lowest rung,
until it has brought 32 KB or its link has measured it. The 16 evenings now have 4 such segments, one in each of four. N-plan-8's hall breaks on 2 networks of 48, against 16, and those two were not traced.

Giving the link that low guess too was tried. Strong spares were then given up before they had shown their rates.

## Cost

The first two of these have since been mended, and no spare is written off any more ([N-phone-62](n-phone-62-spare-written-off.md)).
While a good path stays dead or faded, it takes the weakest path's place for 2 s in every 6 or more. A strong spare is found a little later: see [N-plan-13](n-plan-13-strong-spare-found-late.md).
The console shows a spare's assumed rate as its signal for that moment.

## Tests

`TestAGoodPathThatWasGivenUpForASpareIsTakenUpAgain` and `TestASpareIsNotReportedAsFastUntilItHasShownIt`.

## Attacked

An independent review paused, cut off and killed the good link, before and after its paths were measured. It found [N-phone-60](n-phone-60-silent-at-the-tap.md),
and that the cost above can break promise 5: [N-phone-61](n-phone-61-trials-of-a-dead-link.md).
