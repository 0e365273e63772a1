# F-7: a phone unsettles itself

## How it showed

Fans whose second path faded long ago played segments two rungs under their fair one, with seconds in hand. So did fans who first met a link that had long been corrupt.

## Cause

Each hang-up on such a path counted as news, and lifted the phone's floor for 8 s. The link also forgot the path's rate 2 s after a hang-up, and then took it for a good one again.
And half a second of stalls sent a phone to the lowest rung, whatever would have fitted.

## Fix

Only a tap or a move unsettles a phone. It cannot tell how old the cause of a hang-up is, and the plan follows a true loss within two slots. A phone that has stalled goes under its floor only
[as far as it must](f-9-heavy-scene.md). A link remembers a viewer that has hung up for 32 s.

## Cost

When a fan's main link is killed, paused or corrupted, and only a weak path or a full link is left, the longest stall was 0.75 to 0.83 s before, and 0.75 to 0.86 s with the first and the last of these changes.
On `dying-links`, with 900 seats on 6 links, the slowest 1% waited 0.044 s before and 0.041 s after, at a quality of 0.944 and 0.945.
A link keeps a few kilobytes for 30 s longer for each fan who leaves.

## Tests

`TestAPathThatFadedLongAgoDoesNotUnsettleAPhone` had 71 such segments on two networks. `TestFansWhoLoseTheirMainPathStallForUnderASecond` holds a true loss.
`TestAViewerThatHasHungUpIsRememberedWhileItDialsAgain` has the new time.

## Attacked

An independent review took the main path from 60 fans on four links, by links that died or hung and by silent fades. No steady wait came of it. With the later mend by which a segment begins again,
fans stalled for about half as long in all as before this fix. The longest stall after a fade rose from 0.7 to 0.9 s where links had room.
