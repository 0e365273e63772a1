# N-meter-6: fans who lost their main link stalled, and then left out more picture than they had stalled

## How it showed

`TestFansWhoLoseTheirMainPathStallForUnderASecond` passed by the luck of its network. Where the link that is left is full, 60 runs on 20 networks had 25 waits of over a second.
With the fault at five other moments of a segment, 120 runs had 146.

## Cause

The fault finds the next segment partly in hand, at a rung that the other link cannot bring to all. A phone chose again only once a part was late, and the first
part that it lacked was not late until the segment was playing. It could then only stall for half a second, and leave out the rest: the less it had in hand, the more.

## Fix

A phone that has under two thirds of its aim in hand reckons when the rest of a segment that has not begun would come, at the best that its paths and its links' ceilings allow.
If that is so late that it would be given up, it begins the segment again (`forestall`, in `phone.go`). The new rung takes at most two thirds of the paths, since one that has been idle
reads up to half too high.

Reckoning with the new rung's bitrate instead wasted too much under loss. Merely waiting longer before giving up a segment made things worse.

`TestAFanWhoIsRunningDryTakesNoMoreThanItsPathsCarry` also passed by luck: it stalled, for up to 0.56 s, at 9 of 20 other moments of the fade. The estimate of a fading path lags, so a phone
with under a third of its aim in hand now counts on only seven eighths of it. It then stalls at 5 of those moments, for 0.12 s at most.

## Cost

Each fan plays one more segment at a low rung, in place of half a segment at a high one and a stall. 49 small wild nights had the same quality.

## Tests

`TestFansWhoLoseTheirMainPathStallForUnderASecond` now has the fault at two moments, on three networks, with its limits unchanged and all of its first cases. Those 60 runs now have 2 long waits, and 90 of the others have 2.
All are [N-meter-7](n-meter-7-hang-before-a-segment.md).

## Attacked

An independent review played live video, replays and seeks with and without `forestall`, on slow and fading paths and beside a link whose ceiling flaps. Each kind waited no longer in all with it, but slow motion
had [N-phone-40](n-phone-40-slow-motion-begins-again.md). It cannot loop, since each new beginning is at a lower rung. The shared vectors never began a segment again by this rule, and now do.
