# N-phone-70: on small, full links, fans wait when the picture grows heavier

**This is open.** [N-plan-15](n-plan-15-small-full-links.md) mended only what one change had added to it.

## How it showed

Wild night 53032 has 31 fans with strong paths to three links of 4.5 Mbit/s, and a round trip of 0.2 s. No link fails. When segments grow from 0.9 to 1.15 times nominal, fans stall again and again.
Wild nights 53166 and 53379 are alike, for fans on near links of 4 Mbit/s or less and scenes of 1.45 times nominal. With every segment and part of its usual size, 53166 and 53379 hold on four networks each.

## Cause

On 53032 the heavier picture first uses up the links' slack. A phone then finds a part late, asks another link, and moves all its later parts there. A few phones fill so small a link, so that one is late in turn.
The traced phone moved everything about twice a second. A quarter or more of the bytes that it received were dropped, which kept the links full at a lower rung. A phone on 53166 moved its parts in the same way.

Rescues are not the cause on 53379. There the links' ceilings and the phones' floors stayed at rungs that the links did not deliver in time. Why was not traced.

## What was tried

These are steady waits, summed over six networks, or four for the last night.

| Change | 53032 | 53166 | 53099 | 53379 |
|---|---|---|---|---|
| None | 16 | 4 | 23 | 190 |
| No rescue from a link that is only busy | 0 | 3 | 42 | 73 for 54, on one network |
| Such a link is helped with the late part, but keeps the rest and is not benched | 0 | 2 | 19 | 173 |

The first takes 53032's waste from 8% to 2%, but harms 53099, whose small links have [sagged](f-5-jitter.md). The second mends the test's evening on those six networks, and was played on only seven evenings in all.
A like change did no good in [N-phone-32](n-phone-32-rescue-idles-main-path.md). Neither was taken.

## Cost

None.

## Tests

`TestFansOnSmallFullLinksDoNotWaitWhenThePictureGrowsHeavier` was expected to fail, on about one network in eight. Since phones [keep to one schedule](../on-schedule.md) and links [serve by the visit](../visits.md), it holds on all 72, and is no longer marked. Which change did that was not traced.
