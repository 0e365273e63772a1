# N-phone-73: on small, full links, a heavy scene's forecast makes fans wait

**This is open.** It came with [the forecast of a segment from its first parts](../phone-forecasts.md), and showed on wild night 930099, a seed that had played no part in that.

Most likely all phones see the heavy scene at once, begin again, and keep the links full with what they throw away. That was not traced.

| | Steady waits on 9 networks | Wild night 5098, on 4 |
|---|---|---|
| Before that forecast | 0 | About 75 |
| As it is | 53 | 34 |
| Without it | 2 | Not run |
| With it only at links that have room to spare | 7 | 64 |

Each of the last two drew one other pinned evening afresh so that it failed, and neither was taken. It then seemed that the forecast should go.

That was a wrong guess. [On 600 new wild nights](../phone-forecasts.md#with-and-without-the-third-forecast) the phone is no better without it, so it stays.
Nor is it the whole cause: this night breaks on 10 networks of 20 with it, and on 5 without.

`TestFansOnSmallFullLinksDoNotAllBeginAgainInAHeavyScene` is expected to fail.
