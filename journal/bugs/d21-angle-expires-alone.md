# D21: while its lead's file was unreadable, an angle expired alone

## How it showed

In the origins' simulation, once that cut angles, a replay was kept without one of them.

## Cause

An angle whose lead was not known expired by its own stamps, which may be lower than the lead's.

## Fix

It does so only when no disk can be hiding the lead: this origin has read all of its own, and every other is in touch and has read all of its.

## Cost

An angle whose lead is truly lost stays on the disk while an origin is away, or has a file that it cannot read.

## Tests

`TestAnAngleDoesNotExpireWhileItsLeadCannotBeRead`, and `TestTheSameHoldsWithAnglesInAnyOrder` in `lab/sim/origins`, with two mutants.
