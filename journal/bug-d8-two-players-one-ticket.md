# D8: two stock players on one ticket got the parts of one segment at two rungs

## How it showed

A fan had a camera open in two tabs. The first got part 0 at rung 2, and part 1 at rung 0, which decodes as garbage. That breaks promise 2.

## Cause

The link remembered one rung for each segment of a ticket. Any later request for that segment overwrote it: one from a player that picks its own rung, or from a
second led player after the plan had expired.

## Fix

The top playlist gives each player a random name, in its variant's folder (`granted_3f9a01c2`). So every later address has it, on the neighbouring links too. The link
remembers a segment's rung for each name, and apart from what players pick for themselves (`internal/core/link/begun.go`).

A player that opens `granted/index.m3u8` directly has no name. If such players begin one segment at two rungs, the link refuses its later parts to all of them.
It cannot do that across its own restart, or for a segment that one of them began on another link.

## Cost

The top playlist differs at each request. A link remembers up to 48 segments for a ticket, not 4.

## Tests

`TestBugNoOtherPlayerOfATicketChangesTheRungOfALedPlayersSegment` and `TestBugEachLedPlayerHasItsNameInEveryAddress`, with no clock, and
`TestBugALedPlayerGetsAllPartsOfASegmentAtOneRung` on a real link.
