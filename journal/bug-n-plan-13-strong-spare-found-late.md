# N-plan-13: a strong fifth or sixth path is found late

## How it showed

Six fans have five paths of 700 kbit/s and one of 30 Mbit/s, which is not among their first four, and no signal. Some are still two rungs under fair 11 to 14 s after their taps.

## Cause

The first four paths must be measured before any is given up. Spares are then tried one at a time, for 2 s each, and the plan climbs a fine ladder a rung at a time.

## What was tried

This is open. With spares reported at the usual first guess, 5 evenings of 8 broke, with 2 steady waits and 14 segments two rungs under fair. Since [N-plan-11](bug-n-plan-11-good-path-given-up.md)'s mend, all 8 do, with no wait and 32 segments.
That mend stays, since these segments end within seconds, and it takes away stalls.

## Cost

None.

## Tests

`TestBugAStrongSpareIsFoundWithinTenSeconds` is expected to fail.
