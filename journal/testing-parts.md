# Testing the cores that play parts

The new phone, link and relay were tuned on simulated evenings first. The old cores' tests were then rewritten for the new
messages, with their bounds, by someone who had not written the cores. The phone's tests run against the real link and relay.

## What they found that no evening had

| Case | Cause | Mended by |
|---|---|---|
| A replay began at its tenth segment, or a full name played another take | The phone took the first link's word | The signed header, and the name, overrule it |
| A viewing resumed 11 s in the past after its only link came back | The old wish was served before the phone looked at the time | It looks first |
| One link stopped a phone for 37 s | It told of an old end, so nothing was wished for and nobody was late | The furthest end counts |
| One link's long ladder cost stalls of 3 to 8 s | The phone wished for a rung that no link had | The shortest ladder counts |
| A phone got 8.1 MB on an entitlement of 5.9 | Shares were charged by playing time, and it took mostly key frames | They are charged by the byte |
| Twenty tickets had twenty top rungs fetched at once | The budget that fetches above grants shared had gone | It is back |
| A link that ran every 100 ms sent 4 Mbit/s of 300 | The bound on bytes in flight was shorter than its tick | The bound allows for lateness |
| A relay asked 750 times in 3 s | Every source was wrong, and each answer brought a new request | The last resort waits as a late source does |
| A path of 1,500 kbit/s was reported at 1,852 | A short part passes a shaper as one train | A path that has just shown a queue needs two samples to rise |

**The test of loss** has its faults and uneven segments back, and failed with a wait p99 of 2.06 s against 1.5. In a sag of 3.2 s the plan
made a third of the fans wait, and the links cut them off at once while the others kept their buffers. A link now keeps such a fan at
the lowest rung for one more segment. On eight seeds of the network the p99 was between 1.21 and 2.06 s, and is now between 0.98 and 1.34.

On twelve random evenings the mends from the ladder on, with this one, moved no covered wait p99 by over 0.011 s, and no quality by over 0.003.

## Bounds that moved

- Old footage: a liar could show three segments of it, and now any number. Parts carry no signed date, and that defence is withdrawn.
- A withdrawn replay that one link of three denies ends within 16 s, not 8, since links no longer vote.
- The link that is busy, and must not be left, holds each part for 0.2 s, not each segment for 1.5 s.
- A grant may be dated up to 1 s early after ten minutes with no stamp, not 50 ms, since the clock allows for more drift. It is never dated late.

## One report for each viewer

The controller no longer checks tickets or merges reports. That left a choice for reports with no seal, since a link goes on
reporting for a stock player for 3 s after it has left. If the last word stood, the grant would go to and fro between the two links,
and any link could take any player. So the link that holds a viewer keeps it, until it drains, goes, or is silent for 1.125 s.
The cost is that a player which leaves a healthy link by choice has its grant follow after 4 s. Only this rule was built.
