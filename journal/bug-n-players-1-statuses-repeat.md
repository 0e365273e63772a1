# N-players-1: a link whose declaration rises again sends every phone 20 statuses a second

## How it showed

In an independent review of the fix of [D13](bug-d13-grants-above-the-declaration.md). A link had shrunk its shares, and then raised its declaration in mid-slot.
For the rest of that slot it sent each watching phone a status every 50 ms, just when it had least room.

## Cause

The share that a phone had been told was compared with the share as the slot began. After a rise, no status could bring it down to that.

## What was tried

A phone was told again only if it also held more than its share then was. That mends it, but with it one segment of one fan was two rungs under its fair one in
`TestBugFansStayFairWhileALinksWireStaysSlow`, on the hall's seed 1. The same happens on seed 4 with or without the change, so it seems to be what is left of
[F-B](bug-f-b-wire-stays-slow.md), which any change of timing moves. It was not traced. The change was undone, since a broken promise is worse than some more statuses.

## Cost

While it is open, up to ten more statuses on each watching path, in a slot in which a shrunk declaration rises.

## Tests

`TestBugAShareThatIsWholeAgainIsNotToldOverAndOver`, marked as expected to fail.
