# D23: a link that reconnected to a cut-off origin hid a replay that the other had mended

## How it showed

Both origins had called a replay broken. One was then cut off, and the other could read its copy again. A link listed the replay, until it next connected to the first.

## Cause

A link went by the last word that it had heard, from whichever origin, and an origin that is cut off keeps to its word.

## Fix

A link keeps each origin's word. It hides a replay if one calls it broken, and none to which it is connected says otherwise.

## Cost

None found. An origin that restarts while it is cut off has a broken replay listed until the origins meet, as before.

## Tests

`TestAnOriginThatIsCutOffHidesNoReplayThatAnotherHasMended`, and the end of `damageEveryCopy` in `lab/sim/origins`, with a mutant.
