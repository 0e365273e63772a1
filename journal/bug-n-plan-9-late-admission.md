# N-plan-9: a fan who was told to wait starts late

## How it showed

Three links of 1.4 Mbit/s, under 90 ms of jitter, cannot carry twelve fans. On about one network in ten, a fan who has been waiting starts over a second after the judge finds room for it.

## Cause

Probably the sum of the steps: the others' last reports, the next plan, the grant, and a key frame over full links. In the one trace, the fan played within half a second of its grant. The steps before that were not timed.

## What was tried

This is open, and no fix was built.

## Cost

None.

## Tests

`TestBugAFanWhoWaitsStartsWithinASecondOfThereBeingRoom` is expected to fail.

So is night 22 of `TestWildNightsHoldEveryPromise`, which is the same hall and is otherwise unchanged. It passed by the luck of its network until
[trials](bug-n-meter-10-sag-under-a-little-loss.md) drew that anew. Of 24 networks, 2 failed before them and 4 after, and no trial was seen to run in the hall.
