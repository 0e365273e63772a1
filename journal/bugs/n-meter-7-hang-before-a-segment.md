# N-meter-7: a link that hangs just before a segment plays can cost a fan just over a second

**Mended.** [A segment now begins again by what is left of its grant](../phone-forecasts.md), and its test passes unmarked. The rest is from while it was open.

## How it showed

It is what is left of [N-meter-6](n-meter-6-lost-link-skips.md): 2 waits among 12 fans on 20 networks, of 1.2 s.

## Cause

A link that hangs is known to have only after 0.9 s. By then most fans have begun the next segment, with about seven parts in hand, and can no longer change its rung. They ask the
other link for the rest, which fills it for two seconds. A fan who has only four parts in hand, or who has begun again at a low rung, is held up behind them, and gives up six parts.

## What was tried

- Waiting longer before giving up a segment whose rung fits: 1 wait in place of 2. It can turn a stall of 0.7 s into one of 1.6 s where a path reads too high, and was left out.
- Leaving out, unfetched, an end of up to four parts that cannot come in time: none on 12 networks, but as many as before with the fault at other moments.
- One forecast for the choice of rung and for `forestall`. `forestall` takes a link's ceiling for what it would give one phone, where a ceiling is for each phone's share. So a fan counts on 12 Mbit/s of a full link
  on which it has 1.4. With a short link counted at half as much again as the share, 216 runs with the fault at six moments had no such wait, where they had 13, and the test's own moment had its first on network 122.
  But in a very lossy hall, waste rose from 3.9% to between 4.2 and 4.9%, against a limit of 5. And each version either restarted a segment two rungs under fair after the plan had given a crawling path a large share,
  or let a tap into a filling hall wait just over 1 s. It was left out.

## Tests

`TestFansWhoseLinkHangsJustBeforeASegmentStallForUnderASecond`, marked as expected to fail.

## Attacked

An independent review played the twelve cases of `TestFansWhoLoseTheirMainPathStallForUnderASecond` on twenty other networks. One run of the 240 failed, and it was this bug's case.

It also measured the one forecast again, with the mend of N-phone-51. That had no failure in those 240 runs, and passed the two tests that earlier versions had failed, though nothing had been done for them.
On [16 hard wild nights](n-phone-33-needless-shedding.md#attacked) it had 134 steady waits for 168, and 454 segments two rungs under fair for 420. Night 30524 went from 41 waits to 15, but 30046 from 50 to 67.
On 90 new nights it broke two, as the present rules do, and long stalls at any time rose from 129 to 141. That is no clear gain, so it stays out.
