# N-plan-10: under long jitter, weak paths read too high

## How it showed

Wild night 30590 is near live, with weak paths, 86 ms of jitter and heavy scenes. The mend of [N-plan-2](n-plan-2-healed-under-jitter.md) took it from 22 steady waits on three networks to 54, and from 30 segments
two rungs under fair to 14. Paths of 1 to 3 Mbit/s read a fifth to a half too high.

## Cause

Bytes are overdue only after the path's jitter. A weak path's backlog is a train or two, and hides in that.

## What was tried

This is open. The time of some bytes at the path's rate was taken off the allowance:

| Taken off | Waits on 30590, two networks | Segments two rungs under where paths heal, ten networks |
|---|---|---|
| Nothing more, as it is | 36 | None, on six |
| One train | 30 | 1 |
| Two trains | 21 | 15 |

Neither was kept. The mend stays, since the evenings that it cures had about 40 such segments each, and this one was broken before.

## Cost

None.

## Tests

`TestWeakPathsAreNotReadTooHighUnderLongJitter` is expected to fail. The evening's heavy scenes break it too, so it will not pass by this mend alone.
