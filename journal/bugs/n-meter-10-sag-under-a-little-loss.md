# N-meter-10: under a little loss, a link misses a silent sag for as long as it lasts

## How it showed

An independent review took the fades out of the hall of [N-plan-6](n-plan-6-fades-on-a-slow-wire.md), and made its sag milder. Twenty fans have paths of 8, 20 and 60 Mbit/s, with a round trip of 16 ms,
10 ms of jitter and 0.5% loss. Their wire silently falls from 120 Mbit/s, and nothing else happens. Each row is three or four simulated networks.

| The wire falls to | Steady waits | Segments two rungs under fair |
|---|---|---|
| 25 Mbit/s | 59 to 70 on three, none on one | None |
| 40 Mbit/s | 13 to 25 | 68 to 76 |
| The same, before the mends of N-meter-2, F-8 and F-9 | 14 to 18 | 66 to 72 |
| The same for 35 s, not 50 | 6 to 15 | 42 to 48 |
| That with no loss | None | 0 to 5 |
| That with 1 ms of jitter | None | 48 |
| That with every main path at 30 Mbit/s | None | 0 or 1 |
| That with four times the fans and the wire | None | About 158 |

If the link is told of its wire, promise 5 holds at both rates, even with the fades.

## Cause

One run at 25 Mbit/s was traced. The link went on taking its wire for 119. As it fell, seven of twelve probes waited, where a jam takes nine. Within 0.4 s the paths wanted no more than the wire delivered,
and soon only a few rested, so there were one to seven verdicts. Packets stood in the queue for about 37 ms, which is about what `queued` puts down to jitter. So nothing showed the wire to be full.
It is [N-meter-8](n-meter-8-far-sag.md) on near paths.

## What was tried first

Letting half of the probes show a jam behind a queue of any length took the failures at 25 Mbit/s from seven runs of eight to four, and changed nothing at 40. It was left out.

## Fix

It was not one hall's bad luck. Of 48 small halls with a silent sag, drawn over size, depth, loss, jitter, round trip and mix of paths, 29 broke promise 5, and the sagged link
overrated its wire for 60% of the time. With the sag told, 4 broke. TCP keeps a full wire's queue short, so no rule about delay could have found them.

So the probes and the bound on the bytes in flight are gone, and the link experiments (`meter/trial.go`). When it suddenly delivers less, or delivers the same again and again though its paths have more,
it writes a fifth less for a moment. If the paths that are served then speed up, the wire is the limit. A slow wire is then paced as one that was told is, so its paths are measured
at their own rates. It needs only what `TCP_INFO` already gave.

| Simulated halls, one network each | Broken before | After | Steady waits before | After | Two rungs under before | After |
|---|---|---|---|---|---|---|
| 48 with a sag | 30 | 5 | 515 | 1 | 872 | 11 |
| 12 with a sag and fades | 7 | 4 | 134 | 0 | 79 | 5 |
| 8 with a sag that heals | 4 | 2 | 2 | 0 | 30 | 24 |
| 20 with fades alone | 0 | 2 | 0 | 0 | 0 | 4 |
| 16 with no fault | 1 | 3 | 0 | 0 | 1 | 8 |
| 6 wild nights of very weak paths | 3 | 4 | 2 | 3 | 2 | 6 |

The design was developed on these halls. "Before" has the later mends of the paths' estimates, so it is one more than the 29 above.
In a drill of the first hall, on real sockets, the plan went from 113 to 37 Mbit/s as the wire fell to 40, and every promise held. That machine delayed some packets too long, so its waits do not count.

Three simpler designs failed.

- Believing every plateau, with no trial, broke 12 of the 20 halls with fades. The plan books under the estimate, which so confirms itself.
- Judging a trial by how long bytes wait convicted sound wires, since holding back also empties the paths' own queues.
- Looking for more with no limit on the queue drew every path in. A wire that is known to be slow now stops at three quarters of a round trip and 32 ms more.

## Cost

The table's last three rows are worse: a trial costs fans who need all of their weak paths a little, and some err. Quality with no fault fell by 0.005.
On seven larger halls with a sag, which probes did see, the slowest 1% wait 0.46 s in place of 0.16 s, with 14 long stalls in place of none, and no breach.
The paths of a slow wire are polled every 16 ms. The meter has no fewer rules than before.

## Tests

`TestASagIsSeenOverMixedPathsWithALittleLoss`, `TestATrialTellsASlowWireFromFadedPaths` and `TestAWireIsTriedThoughItsPathsSeemToExplainIt`.
`TestAFewPhonesCannotSwayATrial` and `TestOnePhoneCannotHideASag` take the place of the tests of phones that outvote probes.

## Attacked

An independent review played the following in simulation, with probes and with trials.

- **Deep sags got worse.** That is mended: see [N-meter-11](n-meter-11-ordinary-evening-sag.md).
- **Liars.** Two or three phones that know when a trial runs began none on a whole wire. Four of eight had it called slow once in an evening. On a slow wire, two could do more:
  [N-meter-13](n-meter-13-two-liars-keep-a-wire-slow.md) and [N-meter-12](n-meter-12-a-liar-hides-a-sag.md) are both mended.
- **A short sag was left too slowly.** On 14 networks of `TestLossCostsRoundTripsAndNoCollapse`, whose limit is 1.5 s, the slowest 1% waited 1.04 s on average with probes, and 1.25 s with trials.
  In a sag's first 4 s the link now doubles its rate at each step, which makes that 1.14 s. One of the 14 is still over the limit, as with trials before. None was with probes.
- **No fault.** The 16 halls on three networks each made 356 trials, of which 2 called a wire slow. Nine evenings broke, as with probes.
- **Fades alone.** The 20 halls on three networks each made 351 trials, of which 1 did. Six evenings broke, against two, with 2 steady waits against none. That cost remains, as [N-meter-14](n-meter-14-trials-under-fades.md).
- **Ordinary evenings.** Small halls of ten built-in evenings and seven standing crowds all held, with much the same waits and quality. The quiet night made 13 trials, and no wire was called slow.
- **Real sockets.** No trial ran in the tests of `internal/link`, in two of the drills of `cmd/kestrel-lab`, or among its hostile phones. One drill and the hostile phones were also run on cores that simulations kept full, with none either.

The tests of phones that outvote probes had one liar among 20. Their successors had a liar that hid a sag only by being slow, and none for the first fans of an evening. So
`TestThreePhonesCannotSwayASmallLink`, `TestOnePhoneThatStallsInTrialsCannotHideASag` and `TestFirstFansOnWeakPathsDoNotMakeAWireSeemSlow` were added.
