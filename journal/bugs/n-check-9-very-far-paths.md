# N-check-9: over a round trip of a second or more, a live fan mostly waits

**This is open**, for the rung alone: [the phone now asks earlier](../phone-forecasts.md), and no longer waits at 1.4 s. That simulated fans played nothing at all was a fault of the simulator, and is mended.

## How it showed

In a drill on an idle machine, six fans each had one path of 20 Mbit/s to an idle link, with a round trip of 0.8, 1.4 or 1.93 s. All connected and played. Those at 0.8 s reached the top rung.
The others kept stalling, mostly at the lowest rung, and the worst waited for 35 s of the minute. There were 22 steady waits, and 69 segments two rungs under fair.

In the simulation, fans at a round trip of 1 to 1.2 s played little or nothing, and a bisection blamed the mend of [N-plan-9](n-plan-9-late-admission.md).

## Cause

**In the simulator.** TCP sends its first segment again after 1 s. The simulated one took the first copy's acknowledgement for the second's, and so measured a least round trip of 1 ms.
Linux takes no such sample. The link then found every byte overdue, rated the path at about 100 kbit/s, and the plan told the fan to wait.

**In the product,** by two traces:

- The link takes TCP's slow start for the path's rate. Over such a path that lasts for many seconds, and the rung follows it up.
- A grant lasts 2 s. At a round trip of 1.4 s it comes 1.4 s old, and often lapses. The fan then drops to the lowest rung.
- A phone asks for a segment when two parts of the last are still to come. The round trip then takes most of the 2.5 s that it is behind the camera.

## What was tried

The simulated TCP now dates such an acknowledgement from the first copy. These are a minute of three fans on each of four networks, who could play about 360 segments in all.

| Round trip, s | Segments before | Segments now | Now, without N-plan-9's rule | Steady waits now | Now, without the rule |
|---|---|---|---|---|---|
| 1 | 0 | 328 | 328 | 0 | 0 |
| 1.2 | 48 | 317 | 319 | 6 | 7 |
| 1.4 | 142 | 306 | 306 | 53 | 53 |
| 1.93 | 67 | 232 | 232 | 86 | 86 |

An independent review read the simulator's mend: it touches only a connection's first sample, and only one that is shorter than the wire allows. Both of its tests fail without it. Linux also has the handshake's sample, and would not resend at all, so the simulator remains the harsher.

So N-plan-9's rule does no harm here, and stays. Limiting it to near phones had been tried earlier, and is not needed. Every one of these evenings still has segments two rungs under fair.

No change to the product was built. A phone could ask earlier by its round trip, but it believes none over 0.5 s, and a weak path's queue is as long. A longer life for grants would weaken the promise on stale plans.

## Cost

None.

## Tests

`TestARoundTripLongerThanTheFirstTimeoutIsMeasured` and `TestFansPlayOverARoundTripOfASecond` show the simulator's mend. `TestFansOnVeryFarPathsDoNotWait` is marked as expected to fail.
