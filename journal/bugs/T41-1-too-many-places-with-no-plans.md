# T41-1: with no plans, an overfull link can give out too many places (also T41-2)

Found by an independent test of the mends to places. With 40 fans on 17 places, a camera went off for 8 s, and all 14 watchers stalled for about 30 s after its return (2 runs of 2). When 40 newcomers joined 10 watchers on 23 places within a second, each watcher lost 0.6 to 1.8 s, and once one lost 12 s (3 of 3). v0.5.2 keeps no places, and is worse in both.

## Cause

By reading: `link/places.go` charges a viewer for what it is sent. That falls to 0 in an outage, and stays under a place in the jam that follows. A newcomer counts as a quarter until its first report.

## What is left

Nothing was tried. A viewer who wants video and gets too little should keep its charge.

## Test

None yet.
