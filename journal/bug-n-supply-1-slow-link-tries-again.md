# N-supply-1: a fan beside a link whose backhaul stays slow can stall for about a second

## How it showed

In six runs of the test below, a fan's longest stall was 0, 0, 0.01, 0.30, 0.96 and 1.00 s, against a limit of 1 s. The last run failed. It was the only one from before
[N-check-2](bug-n-check-2-healed-link-turns-players-away.md) was mended, but nothing in that mend is known to help.

## Cause

Not traced. The failing stall came 31 s after the backhaul slowed. The likely cause is that the link tries again with all its fans when its wait has ended, and takes 2 s to find that its video is still late.

## What was tried

Nothing yet. The link could try its backhaul with fetches of its own before it takes fans back.

## Cost

None.

## Tests

`TestBugFansPlayOnBesideALinkWhoseBackhaulIsSlow`, which is marked as one that may fail.
