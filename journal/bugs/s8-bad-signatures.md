# S8: one frame of bad signatures froze the page for 12 s

## How it showed

A link sent a frame full of pieces with wrong signatures. The page has one thread, and the Go client one lock, so neither did anything else until all were checked.

## Cause

Every piece's signature was checked first, even for a part that was not wanted and from a path that had just been found wrong.

## Fix

A header is decoded first. Its signature is checked only if the part is wanted and has no checked header yet. A bad one puts the path on probation, where only its probe is checked, twice a second.
True signatures are bounded too: a statement is checked only if it is news, and a path's statements at most every 0.2 s.

## Cost

A forged header of a part that is not wanted is dropped without blame.

## Tests

`TestNoFloodMakesAPhoneCheckManySignatures` counts the checks. `TestOneFrameOfBadSignaturesDoesNotHoldUpThePage` and `TestAFloodOfBadSignaturesFromOneLinkDoesNotHoldUpAViewer` time them.

## Attacked

An independent review sent 24,000 true headers in 8 s, a third of them with wrong bytes, over a connection that it broke once a second. The Go phone checked 70 signatures, and did not stall.
