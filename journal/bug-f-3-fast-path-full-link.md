# F-3: a phone counts on a fast path to a full link

## How it showed

In a heavy scene, fans with one good path and a much faster one to a full link wait for over a second. Without that second path they do not.

## Cause

The phone adds up its paths' rates, though it will get only its share of the full link. So it keeps its rung and deals that link too much. Its good path idles meanwhile, since
no segment is chosen until the last is nearly whole.

## What was tried

This is open. In the phone, dealing by slack and counting a shedding link only for the phone's share took the waits to about a third. Having the link tell the share in place of
the path's rate, with no change to the phone, gained nothing beyond the noise.

## Cost

None.

## Tests

`TestBugAPhoneDoesNotCountOnAFastPathToAFullLink` is expected to fail.
