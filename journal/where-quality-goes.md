# Where the quality goes

## The problem

A stadium's night plays at quality 0.85, against an aim of 0.9, and halls at 0.92 to 0.93. The judge's loss was split by time, into what plans did not grant and what phones did not take.
All is simulated, on one seed each. The stadium is a twenty-fifth of the real one.

| Loss, in hundredths | Stadium | Wi-Fi night, two goals | Wires, 100 s and one goal |
|---|---|---|---|
| The house fills, on first segments that have no grant | 2.6 | 1.8 | 2.6 |
| A goal: first segments, and the climb after them | 4.9 | 2.2 | 1.2 |
| The replay has ended, and its fans still hold their grants | 5.2 | 1.5 | 1.9 |
| The rest, which on radios is mostly other traffic | 3.1 | 2.7 | 1.8 |

## What was tried

The third row looked free, since radios are only a quarter used then. Commit be827ecf has the switches. None was kept.

| Quality | Stadium | Wi-Fi | Wires |
|---|---|---|---|
| A phone keeps its place for 4 s after a replay, as it does | 0.854 | 0.921 | 0.928 |
| Once it has the whole replay, it asks for no more than it holds | 0.855 | 0.921 | 0.928 |
| It asks for one rung less | 0.854 | 0.917 | 0.926 |
| It asks for rung 1 | 0.851 | 0.912 | 0.926 |
| It leaves the plan as the replay ends | 0.859 | 0.910 | 0.923 |

What the others gain, the fan loses again on returning to a camera, and those who remain climb only a rung with each segment.

## When places are short

A phone on the lowest rung does not keep its place after a replay. With half of a full hall's links killed at a goal, promise 5 now holds. The wait at p99 is 13.4 s, for want of capacity, with 8 long stalls. v0.4.0 had 16.4 s and 38, and broke it.
