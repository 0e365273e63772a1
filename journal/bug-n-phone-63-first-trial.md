# N-phone-63: the first trial of a weak spare can stall a fan who needs all its paths

**This is open.** It is what is left of [N-phone-61](bug-n-phone-61-trials-of-a-dead-link.md).

## How it showed

Four fans cannot read their signals. Each has four paths of 300 kbit/s, needs three or four of them for the lowest rung, and reaches two or four more links at 30 or 120 kbit/s.
Of 16 such evenings, 12 broke promise 5, with 29 steady waits. Before N-phone-61's mend 13 did, with 38. With four paths of 1.5 Mbit/s none did, before or after.

## Cause

A spare that has never been tried takes the weakest path's place as soon as its link answers, and only then shows its rate. The plan can also take it for 20 Mbit/s, between its first 32 KB and its link's first measurement.

## What was tried

Trusting a spare only after 48 KB changed nothing in N-phone-61's evenings.
Having every spare bring video before it is taken was not built. A full link has little for a fan with no share of it, so the fan might never get the path that the plan would give it most of.

## Cost

None.

## Tests

`TestBugTheFirstTrialOfAWeakSpareDoesNotStallAFan` is expected to fail.
