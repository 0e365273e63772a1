# H12: links kept phones that had left, and paths that had closed

## How it showed

A phone that stopped watching and left the hall kept its socket and its place in the roster until the link restarted. At a stopped camera, one ticket made a link hold 600 closed connections.

## Cause

A link writes nothing to an idle path, and TCP's keep-alives were off. And a list of the paths that await a segment was dropped only once none of them did.

## Fix

Keep-alives end a connection that has answered nothing for 40 s. A path leaves the list as soon as it closes or awaits something else (`Path.await`).

## Cost

An idle phone answers one small packet every 20 s.

## Tests

`TestAnIdlePhoneThatHasVanishedIsDropped`, `TestAClosedPathIsLetGoWhileOthersAwaitItsSegment`.

## Attacked

An independent review found no other list that holds a closed path. The test of that fails if a path stays among those that await a segment.
