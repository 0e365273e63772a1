# F-A: a crowd that stood up was taken for a slow wire

## How it showed

When most of a hall lost its best paths at once, the slowest 1% waited up to 10.7 s in simulation, and 19 s in a drill. Fans whose paths were good stalled too.

## Cause

With many paths faded a link delivers less, and it took that for a slow wire. It then bounded the bytes in flight, most of which the faded paths held, so it delivered
less again. And while it believed the wire slow it did not measure the paths, so it never found the fade.

## Fix

Every write to a path that was at rest is a probe of the wire, since such a path has no queue of its own (`meter/probe.go`). While probes pass, the wire's
estimate does not fall.

Two things were tried first. Asking whether most *bytes* had waited, by the kernel's smoothed round trip, saw a true sag one measurement late, which doubled the wait there.
And letting probes forbid every fall left a slow wire's estimate too high after one high measurement. So they do not forbid a fall to the rate at which the wire was last found full.

## Cost

These figures are for this mend together with F-B, F-1, F-2, F-4 and F-5. Each is one simulated run, of 900 seats on 6 links unless it says otherwise.

| Evening | Covered wait p99 before, s | After | Quality before | After |
|---|---|---|---|---|
| `match-night`, 1,350 seats on 9 links | 0.061 | 0.061 | 0.935 | 0.935 |
| `near-live` | 1.46 | 1.36 | 0.929 | 0.927 |
| `full-house` | 0.043 | 0.039 | 0.958 | 0.958 |
| `dying-links` | 0.043 | 0.043 | 0.949 | 0.945 |
| `herd` | 0.055 | 0.058 | 0.934 | 0.935 |
| `failover` | 0.045 | 0.044 | 0.906 | 0.903 |
| `quiet-night`, 225 seats on 9 links | 0.093 | 0.084 | 0.940 | 0.940 |
| `lossy-night` | 0.188 | 0.182 | 0.887 | 0.883 |
| A round trip of 60 ms and 2% loss | 0.39 | 0.38 | 0.910 | 0.911 |

So they cost up to 0.004 of quality. Of wild nights 8001 to 8120, which played no part in the design, 21 broke promise 5 before and 11 do now.

Drills of 210 to 225 seats on 3 links, once each, with cores under half busy on average:

| Evening | Covered wait p99 before, s | After |
|---|---|---|
| Most of the crowd stands up | 19.2, with 713 steady waits | 1.34, with none |
| Two wires sag to a third, first seed | 0.41 | 0.28 |
| Second seed | 0.49 | 0.66 |
| Third seed | 0.34 | 0.33 |
| Two wires sag to 70%, and there is a goal | 0.10 | 0.11 |

The first, second and fourth rows are of a build that had only the probes and the first form of F-B.

A queued path is polled once more after each rest. Probes suppose that a full wire delays every path by over 16 ms. An access point that lets a path's first packets overtake
its queue may hide a sag from them. That was not tried.

## Tests

`TestACrowdThatStandsUpIsNotASlowWire`. `TestWiresThatSagAreSeenInTime` and `TestProbesClearAWireButNotOfWhatItWasFoundToCarry` hold the other side.

## Attacked

An independent review simulated 88 new evenings before and after: wires that flap, stop, heal, or sag under loss, jitter, long round trips or a standing crowd. Most were as good or better,
and long round trips far better. A wire that was slow from the start was worse, which is [N-meter-1](n-meter-1-wire-slow-from-the-start.md). Sags under 30 to 90 ms of jitter, and mild sags of every wire, had longer waits (0.59 to 0.92 s, and 0.27 to 0.42 s).

Two small evenings of `lab/sim` were played on many networks. With 96 ms of jitter, the slowest 1% waited over 1 s on at least 15 of 80 before, and on 11 after. With heavy loss they waited 1.23 s before
and 1.15 s after, and one network in 50 broke some other bound either way. So neither is worse, but both tests are near their bounds.

## Since

Probes, and the tests of their workings, have been replaced by the trials of [N-meter-10](n-meter-10-sag-under-a-little-loss.md).
