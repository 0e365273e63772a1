# N-phone-31: a fan who needs a far link does not get its share after a silent sag

## How it showed

In a hall of twelve links with 1% loss and round trips of up to 84 ms, one sagged silently from 54 to 10 Mbit/s. On about half of the networks, one to three segments were two rungs under fair just over 10 s later.
The test's hall has 33 fans, three of whom have next to nothing but that link. It breaks promise 5 on each of six networks.

## Cause

While the wire is slow, what a path gets of it is taken for the path's own rate: 1,200 kbit/s for a path of 5,200. The plan then grants a rung under fair, and the phone, which is running dry, takes one under that.

The wire's estimate also doubles for some seconds now and then. Grants follow it, and these fans, who have no other link to turn to, then wait.

## What was tried first

Nothing new. The meter's rule for [a path's share of a slow wire](f-b-wire-stays-slow.md) and its later mends have made it milder. Before them, the test's hall had 20 steady waits on four networks. It now has 10.

## Fix

A slow wire is now paced, so a path gets its own rate while it is served, and the estimate rises by little unless more has arrived: see [N-meter-10](n-meter-10-sag-under-a-little-loss.md).

## Cost

That of [N-meter-10](n-meter-10-sag-under-a-little-loss.md).

## Tests

`TestFansWhoNeedAFarLinkOutlastItsSilentSag`.
