# N-plan-5: a fade was put down to a slow wire that had room

## How it showed

Sixteen fans' paths faded for good, on a link that took its wire of 300 Mbit/s for 108 and sent far less. A path of 2.8 Mbit/s was still believed to carry 4.2 after 50 s.
There were 24 steady waits, against 2 before the second fix of [F-B](f-b-wire-stays-slow.md). Since the fix of [N-meter-2](n-meter-2-slow-wire-far-paths.md) that link no longer
mistakes its wire, but one whose wire is truly slow still missed such fades.

## Cause

That fix takes low samples for a path's share of a slow wire. It did not ask whether the wire was full.

## Fix

A wire whose probes pass, and which delivers under three quarters of its estimate, explains no sample (`hasRoom`).

## Cost

A wire under its bound on the bytes in flight can seem to have room for a moment, so more paths are measured at their share again. With the fix of [N-plan-4](n-plan-4-estimate-too-high.md), simulated:

| Evenings | Steady waits, before | After | Segments two rungs under, before | After |
|---|---|---|---|---|
| 14 of 120 seats, with a slow wire and weak phones | 11 | 0 | 21 | 28 |
| 24 of 20 seats, with a slow wire and true fades | 167 | 127 | 258 | 359 |

The second kind still breaks promise 5 on 19 of the 24, against 21. Before the fix of F-B it broke on 22, with 94 waits and 276 segments. In most of the breaches that were read, the link had not found its wire slow, or only in part.
That is open, as [N-plan-6](n-plan-6-fades-on-a-slow-wire.md) and [N-meter-10](n-meter-10-sag-under-a-little-loss.md).

## Tests

`TestAFadeIsSeenOnASlowWireThatHasRoom`.
