# N-security-9: a stock player that is sent on to a stolen link shows it the ticket's key

**This is open.**

## How it showed

An honest link offers a stock player its neighbour by Content Steering. The ticket in that address is also good at the honest link. So a stolen neighbour to which the player turns can pose as the fan,
and do all that [N-security-5](bug-n-security-5-pushed-out.md) lists. A draining link's redirect has the same ticket.

## Cause

A stock player cannot sign, so its address holds the ticket's key. A link copies that into the addresses that it gives for its neighbours.

## What was tried

The fix of N-security-5 covers only players that can sign. Nothing more was built. The first link has the key, and could write each neighbour's proof in its place.
But a neighbour could then not send the player on or back, so a player that had moved once could not leave at the next drain. The gateway shows no link the key.

## Tests

`TestBugWhatAStockPlayerShowsASpareIsNoGoodAtItsFirstLink`, marked as expected to fail.
