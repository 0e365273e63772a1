# D16: a cut at the window's edge failed, or lost an angle

## How it showed

A cut that reached back to the oldest segment was refused, or confirmed without one of its cameras.

## Cause

One call settles which seqs are cut, and a second cuts them. The window may move on in between.

## Fix

An origin keeps the last seq that has left each camera's window, for settled cuts alone. It is not listed or served. Letting each origin shorten the cut was not chosen, since two origins
would then make rival replays of one name.

## Cost

One more seq of each camera in memory, 7 MB with the standard ladder. It comes out of what an origin takes beyond `window_mb`.

## Tests

`TestACutFromTheEdgeOfTheWindowIsMadeWithAllItsAngles`.

## Attacked

An independent review found that the kept seqs of 36 cameras fit in an origin's memory (see H9). It found one more case. When a camera joins, `window_mb` may shorten
every window by several seqs at once. A cut from the edge that fell in that same tenth of a second was refused, or named the angle that it lacked.

Those seqs now stay for a second, in the room that the newcomer has yet to fill (`fitLeaving`). So the bound on memory is as it was: `window_mb`, and one seq of each camera. What would pass that bound
is still let go at once, as when `window_mb` is lowered, since both cannot hold. `TestACutFromTheEdgeOfTheWindowIsMadeThoughACameraJoins` shows it, and with no clock
`TestWhatAJoiningCameraPushesOutCanStillBeCutAndTakesNoMoreMemory`.
