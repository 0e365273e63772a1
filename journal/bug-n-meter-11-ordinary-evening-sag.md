# N-meter-11: on an ordinary evening, a fan waited 1.8 s long after its link had silently sagged

## How it showed

It was the one breach in 300 simulated evenings of the usual kind, on seeds that had not been played before. A fan has two paths of 20 Mbit/s. The link of one silently falls to 12.7 Mbit/s,
and 11 s later the fan waits for 1.8 s.

## Cause

It has not been traced. The sag suggests [N-meter-10](bug-n-meter-10-sag-under-a-little-loss.md).
The same evening breaks at `9105861`, for another fan, and holds at `34d1b8f`. Each has 7 or 8 stalls of over a second, so whether one counts as steady may be chance.
It holds since links list their cameras to phones, which only shifts the timing and mends nothing here.

## What was tried

Nothing yet. It is open.

## Tests

`TestBugAnOrdinaryEveningOutlastsASilentSag`, marked as one that may fail.

## With trials in place of probes

The evening has not been traced. [N-meter-10](bug-n-meter-10-sag-under-a-little-loss.md) is mended, and the test stays marked as one that may fail.
