# D19: a failed `init --new-roots` replaced the roots, and the next locked the operator out

## How it showed

A stray file among the ticket keys failed the first run. After the second, the running venue refused every new certificate.

## Cause

The roots were replaced before anything was read. Running nodes know only one spare.

## Fix

`init` reads and checks the whole authority before it replaces anything. It can still fail later, on a full disk for instance, so it leaves a mark from just before the replacement until every folder is filled.
A run that finds the mark finishes that replacement and makes no other, and every other run is refused meanwhile.

## Cost

None. Two runs that both succeed, with nothing applied between them, still use up the spare.

## Tests

`TestAnInitThatFailsReplacesNoRoots`, `TestAnInitThatFailsHalfwayReplacesTheRootsOnce`.

## Attacked

An independent review showed that a plain `init` after the failed run took the mark away, so that the next `--new-roots` used up the spare. Keeping the mark would be worse: a replacement after a later theft would
replace nothing. So that run is refused.
