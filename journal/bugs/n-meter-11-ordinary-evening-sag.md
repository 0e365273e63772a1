# N-meter-11: on an ordinary evening, a fan waited 1.8 s long after its link had silently sagged

## How it showed

It was the one breach in 300 simulated evenings of the usual kind, on seeds that had not been played before. A link with 130 paths silently falls from 116 to 12.7 Mbit/s,
and 11 s later a fan whose other path has faded waits for 1.8 s.

## Cause

Before the fall is measured, the link fills every socket at its path's own rate. That is seconds of the slow wire, so TCP times out and sends it all again. Copies count as delivered when they are queued,
and bring nothing when they pass. With probes, the estimate so read 31, then 2, then 16 to 30 Mbit/s, and the plan overbooked the wire to the end.

[Trials](n-meter-10-sag-under-a-little-loss.md) made that worse, as an independent review found. The evening broke on three networks of three, with waits of up to 5 s.

- They took away the bound on the bytes in flight, so the flood was larger.
- The first trial was given up at once. The mean of recent arrivals still held the time before the fall, and passed for a recovery.
- The next showed no relief, since copies filled the wire. The link then took its wire for whole, and did not try it again in the 10 s that were left.

## Fix

For the first 250 ms of a fall, each socket is fed as if 32 paths shared what the wire delivers. A trial starts with a recent mean of no more than its own rate. After a fall to under a third, a trial
that shows no relief only doubles the estimate.

| Simulated halls that the mend was not developed on | With probes | With trials | Mended |
|---|---|---|---|
| 32 whose wire falls to between a quarter and a twelfth: broken | 4 | 15 | 1 |
| Their steady waits, and segments two rungs under | 13, 22 | 28, 65 | 7, 10 |
| 16 in which nearly all of a link's paths fade to 75 to 600 kbit/s: broken | 1 | 3 | 1 |
| Their steady waits, and segments two rungs under | 0, 10 | 0, 7 | 0, 15 |

The evening itself holds on six networks of six. Bounding the link's whole rate, or the feed for as long as the fall lasts, mended as much, but starved the strong paths in a standing crowd.

## Cost

Where nearly all paths fade at once, the link underrates its wire for longer: for 10% of those evenings' links' time, against 4% with trials and 1% with probes. Deep sags can still break promise 5, as
[N-check-7](n-check-7-slow-wire-in-an-ordinary-hall.md) does.

## Tests

`TestAnOrdinaryEveningOutlastsASilentSag`, on three networks, and `TestTheTrialOfADeepFallIsNotGivenUpAtOnce`.

## Attacked

A second review used the meter's bench. Of 14 sags that filled the wire, to between 1 and 60 Mbit/s, 13 were followed to within 4% throughout. With 60 phones on 1 Mbit/s, the estimate ended four times too high.
Where every path faded to 75 or 300 kbit/s, a whole wire could stay underrated for as long as the fade, but was back at over 250 of its 300 Mbit/s within 0.5 s of the end. Both are [N-meter-15](n-meter-15-every-path-crawls.md).
