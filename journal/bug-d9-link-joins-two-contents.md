# D9: a link joined the parts of two contents into one segment

## How it showed

An encoder gave two origins different bytes for one seq. A link that changed origins in mid-segment held a segment that no origin had.

## Cause

Each part was checked alone, and nothing was held against the digest that the origins had announced.

## Fix

A part that does not follow the one before counts as its source's refusal. One that ends other bytes than were announced has the segment dropped, and fetched from another source.
A link may thus fetch a segment twice, and a stock player checks nothing. So the link remembers the digest of each part that it has sent to a player, and refuses or ends a response
that would go on with another content. It refuses the later parts of a segment that the player did not begin on this link.

## Cost

One block of SHA-256 for each part. A stock player that changes links in mid-segment is refused the rest of that segment, even if it picks its own rung.

## Attacked

An independent review showed that a player that takes parts in separate requests was still given two contents, after a drop or from a second link. The first fix compared parts only within one connection,
and only neighbours. Both cases are now refused. A player that picks its own rung has no name, so two such players on one ticket count as one: one that changes links can still continue a segment that the other began there. **That case is open.**
Names in the folders of `ladder.m3u8` would close it for players that are steered. That has not been tried.

A second review had hls.js and Shaka play by parts through a drain, two restarts of all links and the loss of the controllers, twice with the refusal and once without, and ffmpeg once with it. The refusal stopped none of them.
A restart cost hls.js 2.4 s at worst, against 1.1 s without it. With or without it, Shaka on `ladder.m3u8` did not follow the steering, and stood still while its link was drained. Shaka asks for several parts at once, so part 1 can overtake part 0 and be refused: it asked again 0.15 s later, with no stall.

## Tests

`TestBugAStockPlayerIsNeverSentPartsOfTwoContents`,
`TestBugALinkNeverJoinsThePartsOfTwoContents`, `TestBugAPartOfAnotherContentIsRefusedAndTheSegmentGoesOn`, `TestBugAStockPlayersResponseIsNeverFinishedFromAnotherContent`, and
`TestBytesThatAreSignedButNotTheAnnouncedOnesAreRefused`, which is back. `TestBugAStockPlayerIsNotSentTheRestOfAnothersContent` shows the open case, and is marked.
