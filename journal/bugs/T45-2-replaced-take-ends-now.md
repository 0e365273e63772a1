# T45-2: a fan who rewinds past a restart skips ahead, and is told a wrong time

Found by an independent test of N-fan-3's mend. At the old take's end the page skipped 13 s, and before that it called a picture of 24 s ago "−6 s" (T45-3).

## Cause

Links time only a camera's present take. A phone that sought an earlier one took it to end at the moment of the seek.

## Fix and cost

The phone times such a take by the difference between its statement and the present take's. [Two restarts](n-fan-rewind-two-restarts.md) needed more.

## Test

`TestAFanWhoRewindsPastARestartPlaysOnFromTheNextTakesStart`
