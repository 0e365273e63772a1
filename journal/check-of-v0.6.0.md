# The check of v0.6.0's mends

Independent, model-run checks of each area have their own pages: [video in](check-of-v0.6.0-video-in.md), [replays](check-of-v0.6.0-replays.md), [screens](check-of-v0.6.0-screens.md), [controllers](check-of-v0.6.0-control.md) and [the changed tests](check-of-v0.6.0-tests.md).

## Match night

The full hall on three edges, old and new in turn on one machine of 32 cores. All five promises held in all six runs, by both judges, with no long stall.

| Seed | Wait, s: `a861d372`, `c4d38d13` | Quality | Edges' cores for each Gbit/s | The machine kept up |
|---|---|---|---|---|
| 701 | 0.155, 0.214 | 0.933, 0.926 | 0.527, 0.569 | In neither |
| 702 | 0.118, 0.110 | 0.934, 0.934 | 0.487, 0.497 | In both |
| 703 | 0.160, 0.147 | 0.930, 0.929 | 0.525, 0.544 | In neither |

Only seed 702's waits count. **Edges cost 2 to 8% more in every pair.** Tracks and the split of the link are the suspects, and neither was measured alone. The drill's video has no sound track, so that cost is still to come.

## Scripts on the real programs

Of 99 scripts that once showed a bug, 97 passed at `f871fcce`, the 13 from public specifications among them.

- **A withdrawal during a rollback to v0.5.1** cannot run, since controllers of two releases now refuse each other. A copy that restarts the same nodes on this release passes.
- **ffmpeg as a player, when its camera is withdrawn.** One player of eight was garbled for good, in 1 run of 7. `a861d372` did the same in 1 run of 2, with the same complaint of a bad NAL unit.
  The likely cause, from reading: ffmpeg opens its next segment early and reads it late, so some of it is unsent when the edge resets the connection, and ffmpeg never recovers from half a part. Sending the rest would send withdrawn footage. No mend was tried.

## The suite

In a fresh clone on 32 idle cores, `make test` took 1 min 53 s, and both tiers 14 min 14 s, against 19 to 27 minutes before. That misses 12.
Real-clock tests reserved 25,000 core-seconds and used 10,300. Half of that is the tests that have four cores each, and half of those are `lab/demo`'s, which use 1.7.
