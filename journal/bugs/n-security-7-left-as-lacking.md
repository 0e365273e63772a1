# N-security-7: a tap that came back to the camera's take counted the honest link as lacking it

## How it showed

In an independent review of [N-security-4](n-security-4-dealt-to-the-wrong-link.md), a thief answered with a take of a higher order. Taps took up to 0.6 s, where they had taken 0.3 s before that fix. With origins 0.2 s late they took up to 1.4 s, where they had taken 1.1 s.

## Cause

While both takes were disputed the viewing went to the thief's, and counted the honest link as lacking that. When the origin's answer brought it back, that still stood, so no link was dealt anything until the next status.

## Fix

A viewing that changes take before its first picture no longer counts a link that names the new take as lacking it. Those taps take 0.16 s and 0.45 s. In 28 mixes of delays and orders, none was slower by more than a tick.

## Cost

None.

## Tests

`TestATapThatReturnsToTheCamerasTakeAsksTheLinkThatHasIt`.
