# N-plan-9: a fan who was told to wait started late

## How it showed

Three links of 1.4 Mbit/s, under 90 ms of jitter, cannot carry twelve fans. On about one network in ten, a fan who had been waiting went on waiting for over a second after the judge found room for it.

## Cause

The plan was prompt: in four traces the first picture came within 0.8 s of another fan's leaving. But a stalled live viewing moved on only when it was two segments behind a tap's start.
So the fan was let in 6 s behind the camera, played two or three parts, reached that limit and gave the segment up. It then waited for a second key frame, on full links.

## Fix

A viewing that has stalled for a segment's time, and whose grant says that it waits, keeps to the segment at which a tap would start (`phone/follow.go`). An independent review traced and mended this.
Of 100 networks, 17 broke before and none does now.

## Cost

A waiting fan subscribes anew every 2 s, not every 4 s. What a link's idle time had brought of the older segment is dropped.
It seemed to make [N-check-9](n-check-9-very-far-paths.md) worse, but did so only through a fault of the simulated TCP.

## Tests

`TestAFanWhoHasWaitedStartsWhereATapWould` and `TestAFanWhoWaitsStartsWithinASecondOfThereBeingRoom`. Night 22 of `TestWildNightsHoldEveryPromise` is the same hall.
