# T5-12: hls.js stopped for good after a camera dropped

Found by a tester. [W13](W13-short-segments.md) gave a camera's short segment its true duration, but still listed ten parts, the missing ones as gaps.

**A wrong guess.** We blamed the true duration, and listed the segment as 2 s again. That brought W13 back, and hls.js still stopped for good, at the second drop of a run.
Reading it showed why: after a part that is marked as a gap, it takes no next part as contiguous.

**Mend.** A short segment has its true duration, and only the parts that exist. The part that was hinted at and never came is answered with 404, and not with an empty 200.
Shaka counted that empty part as 0.2 s, took the next key frame for a repeat of it, and skipped it.

The longest still after each of four returns of a camera, in seconds, in one run of each:

| | hls.js 1.7 | Shaka 5.3 |
|---|---|---|
| 2 s, with gaps | 0.1, and then for good | 1.4, 1.1, 1.2, 1.2 |
| True durations, an empty 200 | 2.0, 1.6, 1.6, 0.5 | 4.7, 6.8, 2.9, 1.8 |
| **True durations, 404** | 0.9, 1.7, 1.9, 0.4 | 1.8, 2.6, 3.0, 1.8 |

So Shaka stands about a second longer than it did. A discontinuity tag would be the standard's way, but edges that started at different times would count those differently. It was not built.

**Tests.** `TestStockPlayersPlayOnAfterEachDropOfTheCamera`, `TestACamerasShortSegmentAndItsPartsLastAsLongAsItsVideo`, `TestAPartThatWasHintedAtAndNeverFilmedIsNotFound`.
