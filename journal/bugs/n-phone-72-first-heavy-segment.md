# N-phone-72: the first segment of a much heavier scene stalls a fan whose path has little room

[The one choice of rung](../one-choice-of-rung.md) mended it, since that always forecasts by the newest headers. Nights 53295 and 53259 have not been played again. [F-9](f-9-heavy-scene.md) mended the segments that follow it.

## How it showed

On wild night 53035, a fan with one lossy path of 2.1 Mbit/s played a rung of 1,650 kbit/s. A segment of 0.2 times nominal was followed by one of 2.2, with 69% of its bytes in the key frame. The fan waited for 1.2 s.
On 53169 and 53295, fans on weak paths waited as segments went from 0.8 to 1.5 times nominal, and from 0.6 to 2.

## Cause

A phone chooses a rung before it has seen the segment, and takes that to be as heavy as the last. The first piece's header tells it better, but a segment keeps the weight that it was chosen with.
So the phone goes on believing that the rest will come in time. The traced one had seen the header with about a second in hand, and began again at the lowest rung only as it ran dry.

## What was tried

Each header was made to set its own segment's weight for that part.

| Steady waits, on four networks | As it is | With that |
|---|---|---|
| The test's hall | 12 | 0 |
| Wild night 53035 | 9 | 0 |
| Wild night 53295 | 3 | 4 |
| Wild night 53259, with wild sizes on weak paths | 19 | 18 |

It mends the test, but not the last two nights, and 53035 then has two segments needlessly two rungs under fair. Scaling all of a segment by its key frame did no better. Neither was played on ordinary evenings, and neither was taken.

## Cost

None.

## Tests

`TestAHeavyKeyFrameAfterALightSceneDoesNotStallAFan`.
