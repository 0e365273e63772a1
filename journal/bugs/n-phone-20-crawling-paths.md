# N-phone-20: fans who need several crawling paths wait

## How it showed

On wild night 307 the lowest rung is 154 kbit/s. A fan with paths of 49, 69 and 137 kbit/s waits for over a second several times. Wild nights 170 and 289 are alike.

## Cause

1. The link read such a path at up to six times its rate. That was [N-plan-7](n-plan-7-hope-told-as-a-rate.md).
2. A socket held four unsent packets at least, and in flight six times what its round trip holds, with its own queue in that round trip. That is 2 to 6 s of a path of 20 to 50 kbit/s.
   Grants expired on the way, and the phone hung up for want of a whole frame.
3. A second's silence bounded the rate only with over 16 kB on the way, and then only to 260 kbit/s.
4. Each path pays for its own statuses, and for the signed header of every part that it has a slice of. Where the paths together have under about a third to spare over the lowest rung, that is the rest.

## Fix

A socket holds at most half a second of a path unsent, and its round trip counts for at most 128 ms over the least. A silence bounds the rate by the bytes that really stand still, unless the path has been strong.
A crawling path now stays connected, so a phone no longer takes it as reason enough for a higher rung when its other links have no plan.

On 14 wild nights with such paths, steady waits went from 128 to 73, with the mend of N-plan-7. Segments two rungs under fair went from 39 to 54.
A floor of 150 ms in place of half a second gained little more, and cut parts into so many pieces that a path of 90 kbit/s no longer carried a rung of 80.

**Still open:** the fourth cause. With every path's true rate given to the link, nine such nights still had 68 of their 93 waits.

## Cost

Under 93 kbit/s, a key frame comes in more pieces.

## Tests

`TestACrawlingPathIsNotHandedSecondsOfBytes`, `TestAShortBacklogThatDoesNotMoveBoundsTheRate` and `TestALinkWithNoPlanStillRescuesAtTheLowestRung`. `TestFansWhoNeedSeveralCrawlingPathsDoNotWait` is expected to fail.
