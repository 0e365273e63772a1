# F-1: a small link never said that it was busy

## How it showed

On wild nights 503, 1063, 1090, 301 and 231, with a few viewers on each link, there were 44 to 96 steady waits an evening.

## Cause

The slack left out the first three viewers in the queue. So a small link said 6 s while it was full, hardly shed, and was taken by phones for a free helper.
Its status also gave a path's own rate, such as 64 Mbit/s on a wire of 3.6.

## Fix

The slack leaves out only a twelfth of the viewers, and up to three who have tapped in the last 2 s. A path's rate is never told as more than the wire's. Those five evenings then had no breach.

## Cost

A link with under 12 viewers has no allowance for a phone that lies about its deadlines. Such a phone can lower its ceiling, but by no more than one rung under fair.

## Tests

`TestASmallLinkSaysThatItIsBusy`.

## Attacked

In an independent review, eight halls of 8 to 20 fans with a sagging wire held before and after. A lying phone on a small link is [N-meter-3](n-meter-3-liar-on-a-small-link.md).
