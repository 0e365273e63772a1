# D6: a cut was reported as not saved, though one origin had saved it

## How it showed

One origin's disk was full, or it lacked the footage. The command failed with that origin's reason, while fans watched the replay from the other.

## Cause

After a refusal the client waited one second for the other origin, in case that was down. A slow disk, or the wait for the short name to be settled, takes longer.

## Fix

A call that changes a disk now waits for every origin to which it has a connection, up to the call's own limit (`internal/ingest/ask.go`). That holds for cuts, and for
uploads and withdrawals, which had the same fault. An origin that cannot be reached is still given up after a second.

## Cost

A call that one origin refuses while the other is stopped, with its port open, fails after 8 s and a second for each angle, where it took 1 s.

## Tests

`TestACallThatSavesWaitsForEveryOriginThatItHasReached` in virtual time, `TestACutIsConfirmedByASlowOriginThoughTheOtherLacksTheFootage`, and on real processes
`TestACutThatOneOriginSavesIsConfirmedThoughTheOthersDiskIsFull`.

## Attacked

An independent review broke it by pausing one origin for 2 s while the other's disk was full. An origin counted as reached only after its TLS handshake, which a paused process
does not finish. So the cut failed after a second, and was saved a second later. A connection now counts from when it is accepted.
`TestACutIsConfirmedByAnOriginThatWasPausedWhenTheOtherRefused` shows it.
