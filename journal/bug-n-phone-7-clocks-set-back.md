# N-phone-7: after the origins lose everything with their clocks set back, a stolen link can keep a phone from the camera

## How it showed

The camera's take has a lower order than one from before the loss, which a liar has kept. Beside an honest link, a tap then shows the old footage as live. If the liar only names that take, the viewing waits.

## Cause

A take's order comes from the origins' disks and clocks. With both gone, nothing signed says which take is the later.

## What was tried

It is open, and no fix was built. The phone cannot mend it alone: it would get the same bytes if the link with the higher order were the honest one, and the other the thief of an old take.
The origins could, by learning the highest order from the statements that honest links still hold, and signing above it. That needs a new message from links to origins.

## Cost

None.

## Tests

`TestBugATakeFromBeforeTheClocksWereSetBackKeepsNobodyFromTheCamera`, which is marked as expected to fail.
