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

Not traced fan by fan. An overloaded edge [saves time on statuses](../slack-loop.md), so it tells phones to expect a silence of 1.2 s, or of 4 s while its fans are about to run dry (`Status.Quiet`).
That is when they have the least in hand, and a hang looks the same to them. A kill closes their connections, and they leave at once.

## Fix

None has been tried. The other edges could tell phones that the link has a new sender, but a phone that reaches only that link does not hear them. It could dial its backup once video that it was promised is overdue, at the price of handshakes during every overload.
