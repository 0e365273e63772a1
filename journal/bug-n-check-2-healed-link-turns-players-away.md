# N-check-2: a link whose backhaul is well again turns stock players away for up to a minute

## How it showed

A link lost its backhaul more than once in a minute. When it was well again, its stock players were answered "waiting for capacity" for 5 to over 16 s.

## Cause

It came with the mend of H4. A link goes on saying that it is unsupplied for four times as long after each relapse, up to 64 s, even if it was only deaf and now hears the origins.
The leader drains it meanwhile, and a viewer with no other link is told to wait.

## What was tried

Nothing yet.

## Cost

None.

## Tests

`TestBugAStockPlayerPlaysOnceItsLinkHearsTheOriginsAgain`, and the nights `StrandedLink` and `SlowRelay`.
