# X1: slow takeovers evicted each other

Found by the review of v0.4.0, with a load generator. A standby claimed whenever the Head had stood for 850 ms, or most links had no plan. If a takeover and
its first solve took longer than that, each leader was deposed before it committed. A plan that did commit was not sent if it was over 1 s old.

## What was tried

Three real controllers share one core of an AMD EPYC, with `GOMAXPROCS=2`. Stand-ins for 200 links send sealed reports. One run each.

| Viewers | Version | Takeovers | Plans in the steady phase | Longest gap, s | Connections lost |
|---|---|---|---|---|---|
| 100,000 | Before | 21 in 64 s | 4 in 40 s | 38.4 | 106 |
| 100,000 | Pulses, shedding, the inbox, and a first back-off of 10 s | 4 in 36 s | 19 in 25 s | 4.7 | 1 |
| 100,000 | **The same with a back-off of a minute, which is kept** | **1 in about 50 s** | **35 in 40 s** | **3.2** | 5 |
| 200,000 | v0.4.0 | 4 | none in 50 s | | 4,299 |
| 200,000 | Pulses and shedding, with readers that take the lock | 2 | 15, to only some links | 7.8 | 1,464 |
| 200,000 | With the inbox too | 4 | 4 | 16.6 | 871 |

- **Pulses alone would not have done.** We took this for a fault of leadership. But at 200,000 the old controllers fell behind their sockets, took all links
  for dead, and hardly claimed. So reports are now shed, in turns, and a link's own status is not.
- **The inbox was a wrong guess at the remaining hang-ups.** We blamed readers that wait for the lock. A profile then had 52% of the time in decoding reports,
  which comes before they can be shed. The inbox stays since it spares each batch a second wait for the lock, but no gain of its own was shown.
  To go past a third of a core for 200,000 viewers, a batch's reports must be decoded only when their turn comes.
- **A back-off of 10 s** let a standby try again at 10 s and 30 s, each time for a gap of 4 s. A minute makes that rare. So that it does not shield a leader
  that fails for a new reason, it ends when the leader is on time, or its plans reach no link.
- **Longer time-outs alone** were not built: they would slow the replacement of a dead leader. Pulses go through the store, and not the peer port, since
  controllers on an external etcd may have none, and since a pulse then also shows that the leader can commit.
- **Dating every plan from the end of its solve** was not chosen. Links time their batches by the date, and a plan that was solved across one pause should expire.

## Cost

A leader that dies while all controllers are slow is replaced after up to 2 s, as one that was tired already was. If the first two leaders are slow and the third machine
is sound, it waits a minute. A slot that takes over 250 ms writes one more small entry.

## Tests

`TestSlowControllersPlanLessOftenAndDoNotEvictEachOther` is pure, and `TestControllersOnTooFewCoresStillDeliverPlans` is simulated. Both fail on the old rules.
`TestADeadLeaderIsReplacedInAndAfterAnOverload` and `TestNoBackOffKeepsALeaderWhosePlansReachNoLink` bound the back-off.
