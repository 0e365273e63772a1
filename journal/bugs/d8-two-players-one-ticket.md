# D8: two stock players on one ticket got the parts of one segment at two rungs

## How it showed

A fan had a camera open in two tabs. The first got part 0 at rung 2, and part 1 at rung 0, which decodes as garbage. That breaks promise 2.

## Cause

The link remembered one rung for each segment of a ticket. Any later request for that segment overwrote it: one from a player that picks its own rung, or from a
second led player after the plan had expired.

## Fix

The top playlist gives each player a random name, in its variant's folder (`granted_3f9a01c2`). So every later address has it, on the neighbouring links too. The link
remembers a segment's rung for each name, and apart from what players pick for themselves (`internal/core/stock/begun.go`).

A player that opens `granted/index.m3u8` directly has no name. If such players begin one segment at two rungs, the link refuses its later parts to all of them.
It does the same for a segment that was filmed before it started or over 8 s ago, since it may have forgotten who began that. They are not steered.

## Cost

The top playlist differs at each request. A link remembers up to 48 segments for a ticket, not 4. A low-latency player with no name loses up to three segments after its link restarts.

## Tests

`TestNoOtherPlayerOfATicketChangesTheRungOfALedPlayersSegment` and `TestEachLedPlayerHasItsNameInEveryAddress`, with no clock, and
`TestALedPlayerGetsAllPartsOfASegmentAtOneRung` on a real link.

## Attacked

An independent review mixed the rungs of two players with no name in three ways: across a restart of the link, after both had paused for 5 s so that the link let
their ticket go, and by steering. All three are mended as above. `TestALinkThatMayHaveForgottenAnUnnamedPlayersRungRefusesItsParts` and
`TestAPlayerWithNoNameIsNotSteeredToBeLedElsewhere` failed before.

A link takes one name for one player. It cannot tell apart two that are given the same inner address, name and all, nor know what a client has fetched from another link
by an address that it made up. Their requests are those of one honest player. Give players `index.m3u8`.
