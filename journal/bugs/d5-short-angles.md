# D5: confirmed angles lacked the end of the play, with no warning

## How it showed

A play was cut just after it had ended. The angle of a camera on a radio, or of one that reached only one origin, ended up to 1.7 s before the mark.

## Cause

A cut took what had arrived at the moment of the call, and chose the origin to go by from the lead alone.

## Fix

`SettleWhenFilmed` (`internal/ingest/settle.go`) asks the origins again until one of them has the play from every camera that is on the air, the lead included.
Of origins with the same lead, it goes by the one with the most of the angles. A cut with no end mark keeps the end that it had at the first look. The call
then waits on for an origin that can save every angle, if the first to answer has left one out. Cameras that are short all the same are named in the answer.

Taking each angle from a different origin was not chosen: no origin could then confirm the whole replay, and origins copy from each other within a segment's time.

## Cost

A cut is held up by as much as its latest camera is behind the end mark: nothing for a mark at the desk's picture on wired cameras, up to 0.2 s with no mark, and at
most 5 s more than the venue's longest `delay_ms`. A camera that has just failed costs up to 3 s.

## Tests

`TestACutWaitsForTheCamerasThatAreOnTheAir` in virtual time, `TestAnAngleWhosePicturesArriveLaterStillCoversTheMarks` and `TestAnAngleThatReachesOneOriginStillCoversTheMarks`.

## Attacked

An independent review broke it with origins that are cut off from each other, each with the lead and one other camera. One angle was saved nowhere. A cut now takes an
angle that is short from whichever origin has the most of it (`borrow`). Each origin saves what it has, and copies the rest later. The answer still names that camera, since no one origin has confirmed all.
`TestACutKeepsTheAnglesOfOriginsThatAreApart` shows it.

The window moves on while a cut waits. So one that reaches back to the window's edge starts later by as much, and the command warns of that.
