# N-phone-7: after the origins lose everything with their clocks set back, a stolen link can keep a phone from the camera

## How it showed

The camera's take has a lower order than one from before the loss, which a liar has kept. Beside an honest link, a tap then shows the old footage as live. If the liar only names that take, the viewing waits.

## Cause

A take's order comes from the origins' disks and clocks. With both gone, nothing signed says which take is the later.

## Fix

Statements have [a time](bug-n-phone-10-old-footage-goes-on.md) that origins put forward to any signed statement that they are shown. Links keep the latest on their disks, and phones keep it in memory.
So the camera's statements are soon later than all that a thief has kept, whatever the takes' orders.

## What is left

If every honest link has lost its disk too, only the thief knows how far the time had got. A phone passes each of its statements on, and the origins catch up with it, which mends a take that is only named.
But footage that is shown at its own pace stays level with the camera, and wins by its order. Origins cannot leap beyond what they are shown: that is just what the other origin's present statements look like,
so a link could make the two leap over each other without end. An origin could instead sign a number that the phone has drawn, which needs a call from phones to origins, and was not built.
It ends when an origin's clock is put right, or when the origins' key is replaced.

## Cost

For 6 s after such a restart the old take still counts as on the air, and for 10 s more if the links lost their power too.

## Attacked

An independent review read the fix, and did not break it. The case that is left fails as described.

## Tests

`TestBugTheOriginsTimeOutlastsTheirDisksAndTheirClocks`, `TestBugAnOriginSignsNothingEarlierThanWhatItIsShown`, `TestBugATakeFromBeforeTheClocksWereSetBackKeepsNobodyFromTheCameraIfALinkRemembers`
and `TestALiveViewingOutlastsTheLossOfTheOriginsTime`. One case of `TestBugATakeFromBeforeTheClocksWereSetBackKeepsNobodyFromTheCamera` shows what is left, and is marked as expected to fail.
