# F-8: a path's estimate stayed too low

## How it showed

On wild night 293, with round trips of 160 ms, paths of 1.5 to 90 Mbit/s were believed to carry 250 kbit/s, and fans sat two rungs under their fair one.

## Cause

The link timed a path while it seemed to have a backlog, and it saw one in two cases where there was none.

1. A poll just after a write found unsent bytes that were only being paced. The next poll found the last 328 bytes of the part before, 100 ms later. That was a sample of 26 kbit/s.
2. More was in flight than twice what the *estimate* explains. So once the estimate was low, all that the path was given looked like a backlog, and was taken for its rate.

Slow paths were also measured 10 to 25% low. A sample was often one acknowledgement, the mean favoured the long samples, and the poll that ends a spell is later than the one that begins it.

## Fix

A backlog is now bytes that were written over a round trip ago and have not arrived, or a socket that has not run empty for a round trip (`meter/sample.go`, `writes.go`).
Neither test uses the estimate. Whether a spell counts is settled at its start, unless it turns out longer than jitter explains. A sample spans eight packets, those near the estimate go into a plain mean, and a
spell that ends between two polls is judged as a whole.

What the plan was told, in percent of the truth, on simulated paths of 400 to 2,000 kbit/s:

| Network | Before: lowest 2% | Median | After: lowest 2% | Median |
|---|---|---|---|---|
| Clean | 91 | 99 | 97 | 101 |
| A round trip of 160 ms | 73 | 97 | 83 | 101 |
| 60 ms of jitter | 83 | 95 | 95 | 100 |

**A path that had healed** stayed low for another reason. The plan gave it next to nothing, and each high sample raised the estimate by a few percent. Now two high samples in a row set the
estimate. And a path that once carried more, and has had no backlog for 2.5 s, is tried at four times its estimate. In a hall of twelve fans whose paths fade and heal,
segments two rungs under fair fell from about 17 to none with a round trip of 16 ms, from 35 to none with 60 ms, and from 45 to 1 with 160 ms.
[Long jitter](n-plan-2-healed-under-jitter.md) is still open.

## Cost

A path that is still faded is now and then given more than it carries. A path keeps the times of its last eight writes. A fade on a path that was already under 3 Mbit/s takes up to sixteen packets to show, where it took 64 ms.

## Tests

`TestAPathsEstimateRisesAgain`, `TestAPathThatHasHealedIsSoonUsedAgain` and `TestAPathThatPassesEachWriteWholeIsMeasured`.

## Attacked

An independent review found that paths were now measured [too high](n-plan-4-estimate-too-high.md), most of all over real TCP. Retrying a path that is still faded did no harm that it could find:
on 14 small evenings of lasting fades, steady waits went from 10 to 1 and segments two rungs under from 24 to none.
