# N-meter-10: under a little loss, a link misses a silent sag for as long as it lasts

## How it showed

An independent review took the fades out of the hall of [N-plan-6](bug-n-plan-6-fades-on-a-slow-wire.md), and made its sag milder. Twenty fans have paths of 8, 20 and 60 Mbit/s, with a round trip of 16 ms,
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
It is [N-meter-8](bug-n-meter-8-far-sag.md) on near paths.

## What was tried

This is open. Letting half of the probes show a jam behind a queue of any length took the failures at 25 Mbit/s from seven runs of eight to four, and changed nothing at 40. It was left out.

## Tests

`TestBugASagIsSeenOverMixedPathsWithALittleLoss`, marked as expected to fail.
