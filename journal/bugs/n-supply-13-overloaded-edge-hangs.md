# N-supply-13: an edge that hangs while it is overloaded stalls its fans for seconds

## How it showed

Real processes played a goal for 900 fans, and one of three edges was stopped for 8 s. Each row is one run of seed 31, on a busy machine.

| The edges' share of processor time | The fault | Wait p99, s | Stalls over 1 s | The longest, s |
|---|---|---|---|---|
| All | A hang 1 s after the goal | 0.17 | 0 | 0.12 |
| 50% | The same | 4.4 | 94, of which 46 broke promise 5 | 4.9 |
| 50% | A hang 4 s after the goal | 0.48 | 5, of which 2 did | 2.6 |
| 50% | A kill 4 s after the goal | 0.53 | 0 | 0.46 |

Simulated, the other edges got all their time back at the hang, and the longest wait was still 1.3 to 2.3 s at 50%, and up to 4.5 s at 40%.

## Cause

Not traced fan by fan. An overloaded edge [saves time on statuses](../slack-loop.md), so it tells phones to expect a silence of 1.2 s, or of 4 s while its fans are about to run dry (as it then was).
That is when they have the least in hand, and a hang looks the same to them. A kill closes their connections, and they leave at once.

## Fix

An overloaded edge now promises a write by 0.1 s before a part that it owes plays ([visits](../visits.md)). It makes that write anyway while it has any slack, so the promise costs no status. It withdraws the promise only under 0.1 s of slack, where that was a quarter of the delay.

| Simulated, on 8 networks that we had not used | Before | After |
|---|---|---|
| The longest wait after a hang at 50% of the processor time, s | 0.5 to 3.5 | 0.4 to 1.0 |
| At 40% | 0.2 to 4.5 | 0.4 to 0.9 |
| At 30% | 4.2 to 5.0 | 0.9 to 5.0 |
| With no hang at 30%, a fan's stalls in all, s | 0.6 to 1.1, and once 6.0 | 1.0 to 1.7 |

It has not been run on real processes.

**Still open** when fans are already running dry, as at 30%. A status every 0.5 s to each of them cut the wait after a hang to 1.2 to 3.1 s, and once 7.9. But with no hang the edge then collapsed, and fans stalled for 8 to 15 s each.
