# N-lab-8: a test's replay ran out while the test waited for the origins' records

## How it showed

On cores that it shared with another job, `TestALateInitSegmentCostsAReplayNoSegment` found bytes in the decoder that were not the replay's, after ten that were.

## Cause

It was the test's. After each of four changes of angle it waited for the origins to write down what had played, which took 0.8 to 1.6 s even on free cores, and the replay played on meanwhile.
At twice that, the replay's 14 s were over before the last change had been judged, and the page had rightly gone back to the camera.

## Fix

The records are looked up once, after the last replay. Every check is as it was. With the fault of [D10](d10-page-drops-segments.md) put back into the page, the test failed in 3 of 3 runs.

## Cost

None.

## Tests

`TestALateInitSegmentCostsAReplayNoSegment`.
