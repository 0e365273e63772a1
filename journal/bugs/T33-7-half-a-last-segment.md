# T33-7: the gateway passed half a replay's last segment for a whole one

Found by an independent record of clients under faults. A withdrawal during it gave 200 and a clean end, with 36 pictures of 60.

## Cause

A viewer ends a replay in the same way at its end and at its withdrawal.

## Fix and cost

Before a short segment is ended, an edge is asked whether the replay is still there. That delays the end by one request.

## Test

`TestAShortLastSegmentIsWholeOnlyIfItsReplayIsStillThere`
