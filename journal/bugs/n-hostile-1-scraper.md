# N-hostile-1: beside hostile phones, honest fans lost just over 5% of their bitrate

**Found by** `make hostile`, [in v0.5.3](../tests-of-v0.5.3.md#the-last-check).

## Cause

We counted what an edge writes besides video, by its source. On one link pages took 0.7 Mbit/s, and on the next 8.5 of 173. Statuses and acknowledgements took under 1 on both.

Since [X2](X2-rush-for-the-page.md), one address could take all of the pages' floor, which is 5% of a full link, for as long as it liked. Each of a scraper's four connections picks one of four files, so two links in three have one that fetches the page's script. The plan then books that much less.

## Mend

An address may take one second of the wire from video, at the floor's rate. After that it has a tenth of the floor, or 160 kB/s if that is more. A crowd behind a router gets its pages and stops, and a scraper does not.
We first allowed 0.7 s, a page for each viewer that the link has room for. The rush of 1,500 behind one router then took 26 s and not 16.

One link of 300 Mbit/s had 150 seats for 60 s, with one hostile phone of each kind and a core for its edge. With none hostile, fans played 1,692 kbit/s.

| The scraper picked the script | Build | Mean kbit/s | Mean grant at 36 to 42 s | Slowest 1% of waits, s |
|---|---|---|---|---|
| Yes | Before | 1,575 | 1,731 | 0.99 |
| Yes | After | 1,622 and 1,635 | 1,804 and 1,814 | 1.06 and 1.49 |
| No | Before | 1,691 and 1,687 | 1,804 and 1,799 | 0.085 and 0.083 |
| No | After | 1,697 | 1,804 | 0.085 |

The host was overloaded, so go by the grants. They now return about 25 s into the attack. "After" had the collector's change too.

A review found that the first version also charged for requests that timed out, so a crowd behind a router never got a page again (`TestAnAddressThatAsksForMoreThanItsShareStillGetsThatShare`).

## A wrong guess

On three crowded cores the edges lost 4% of their time to late ticks, and collected garbage four times as often as with no attack. "edge: pace the collector by what it has to scan" cut 107 collections to 38.
But an edge with a core of its own lost nothing by them, as the last two rows show, and that change cost 15 MB. It was reverted. The late ticks had a quarter of a core.

## What is left

`make hostile` has not been seen to pass since. With 260 seats, and three cores for the whole hall, fans kept 93.7% on a machine that kept up. Their grants were as high as without the attack, but the links sent less than they had booked, and the fans asked for less.
We take that for the late ticks above, which is not proved. On a busier host the same hall kept 86.5% before the mend and 87.3% after, and did not keep up. The hall of 3,150 seats was not run.

Ten addresses that scrape together still take the whole floor.

**Test.** `TestAScraperSoonCostsAFullWireLittleAndAFanGetsThePage`
