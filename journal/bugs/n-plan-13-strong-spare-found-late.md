# N-plan-13: a strong fifth or sixth path was found late

## How it showed

Six fans have five paths of 700 kbit/s and one of 30 Mbit/s, which is not among their first four, and no signal. Some are still two rungs under fair 11 to 14 s after their taps.

## Cause

The first four paths must be measured before any is given up. Spares were then tried one at a time. A new one counted as 20 Mbit/s until its link had measured it, which kept the next from being dialled. The plan then climbs a fine ladder a rung at a time.

## Fix

A spare that has yet to show its rate counts only for what the plan is told of it, and the next is dialled at once. That one must bring 16 to 64 KB of the lowest rung before it takes a path's place
(see [N-phone-61](n-phone-61-trials-of-a-dead-link.md)), and the plan then takes it at its full rate. Of 60 networks, 58 broke before and none does now.

Two other ways were built. With a smaller proof, 5 of the 60 broke, but fans with four spares that crawl did worse than before. Asking for the rung that is playing left 48, since a link fetches little for a fan with no share of it.

## Cost

Up to 64 KB for each such trial, and what is on its way by then. The first 4 to 5 s still go to measuring the first four paths, so a strong path behind many weak spares may still be found late.

## Tests

`TestAStrongSpareIsFoundWithinTenSeconds`.
