# N-plan-14: long after a blackout, a fan on a lossy link is two rungs under fair

## How it showed

Sixteen fans' good paths all but stop for 1 to 2 s, on links with 2% loss and a round trip of 70 ms. On 2 networks of 12, a segment or two were two rungs under fair over 10 s later.

## Cause

Four breaches were traced, and there are two causes.

- **In two, the path was found again too slowly.** A silence of 1.5 s bounds its estimate at 175 kbit/s, though it carries over 15 Mbit/s again a moment later. The estimate then grows about fourfold in each segment, and only after some seconds.
  Eleven seconds after the blackout the grant was still rung 3, where 5 was fair. That came with [N-plan-7](n-plan-7-hope-told-as-a-rate.md)'s mend: with it and those beside it turned off, none of the 12 networks broke.
- **In two, the estimate of a strong path suddenly fell under 2% loss**, from 24 to 4.7 Mbit/s and from 11 to 1.8. The phone took that for a fade, and went under its floor. One was before the fan's blackout.

## What was tried

This is open. An estimate that came of a silence was let grow sixteenfold at each step, until a queue had confirmed it. Of 80 networks, 6 broke in place of 14, with 7 segments in place of 16.
On wild nights 40001 to 40060 the same three broke, with the same 7 steady waits, and 11 segments two rungs under in place of 30. All of that gain was on one night, whose slowest 1% waited 1.2 s in place of 0.3 s.

It was taken out. It does nothing for the second cause, so the test would still fail. And a path that has truly faded is first found by the same silence: a faster rise doubled the waits beside crawling paths in N-plan-7, and those halls were not played again.

## Cost

None.

## Tests

`TestFansAreFairTenSecondsAfterABlackout` is expected to fail.
