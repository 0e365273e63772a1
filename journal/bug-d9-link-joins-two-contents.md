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
and only neighbours. Both cases are now refused. A player that picked its own rung had no name, so two on one ticket counted as one, and one that changed links could continue a segment that the other had begun there.
[That is mended too](#players-that-share-a-ticket).

A second review had hls.js and Shaka play by parts through a drain, two restarts of all links and the loss of the controllers, twice with the refusal and once without, and ffmpeg once with it. The refusal stopped none of them.
A restart cost hls.js 2.4 s at worst, against 1.1 s without it. With or without it, Shaka on `ladder.m3u8` did not follow the steering, and [stood still while its link was drained](bug-n-players-2-shaka-on-a-drained-link.md). Shaka asks for several parts at once, so part 1 can overtake part 0 and be refused: it asked again 0.15 s later, with no stall.

## Players that share a ticket

Every top playlist now gives its player a name, as `2_3f9a01c2/`. It is in each later address, preload hints too, and steering and redirects keep it. A link sends a later part only
to the name that began the segment there. So a link that has forgotten a player refuses it.

A player that opens `2/index.m3u8` has no name. Nothing sends it to another link, so all such players of a ticket get a segment from one link, which holds them to one content. Where the link may have forgotten them, after
a restart or a long pause, it refuses the segment's later parts. That was a second way to two contents, and had been closed only for led players. The gateway is a phone, and checks each part against the last.

A digest in a part's address would not have done. A player that changes links takes the new link's playlist, and so the new link's digests, and a preload hint is written before its part exists.

It costs a low-latency player with no name up to three segments after its link restarts. A player that loaded `ladder.m3u8` from an older link is not steered until it loads it again.

## A player that comes back

**This is open.** A link cannot know what a player has had from another. One that begins a segment here, fetches its first part again from another link, and comes back for the rest, all within the few seconds for which
parts are listed, sends the very requests of one that threw the other link's part away. No player has been seen to do so.

No address can show it, since on its return the player takes the first link's playlist again. So either the links must tell each other of every segment that a player begins, or only one link may send a player parts.
An independent review built the second, in which any other link lists and sends only whole segments, and drained a link once under each of two players:

| Player | Longest still picture, s | What else it cost |
|---|---|---|
| hls.js, which is steered | 0.06 | It has no parts for as long as it is away |
| Shaka, which is redirected | 5.46, against 0.06 without the change | It skipped 5.1 s |

That brings back [Shaka's stall at every drain](bug-n-players-2-shaka-on-a-drained-link.md), so it was not kept. One design is left to try: the address also names the one link that may send parts, and a link that
redirects a playlist hands that right over, and refuses the rest of what the player had begun.

The same review checked the replacement of `TestBugAStockPlayerIsNotSentTheRestOfAnothersContent`. The old test gave its second link the very calls of one honest player with no name, which another test requires it to serve. The new one
fails if `ladder.m3u8` names nobody. It does not cover two players with no name whom an app, or a balancer of its own, moves between links.

## Tests

`TestBugAStockPlayerIsNeverSentPartsOfTwoContents`,
`TestBugALinkNeverJoinsThePartsOfTwoContents`, `TestBugAPartOfAnotherContentIsRefusedAndTheSegmentGoesOn`, `TestBugAStockPlayersResponseIsNeverFinishedFromAnotherContent`, and
`TestBytesThatAreSignedButNotTheAnnouncedOnesAreRefused`, which is back. For players that share a ticket: `TestBugAStockPlayerIsNotSentTheRestOfAnothersContent` on two real links,
`TestBugEachPlayerThatPicksItsOwnRungHasItsNameInEveryAddress` and `TestBugALinkThatMayHaveForgottenAnUnnamedPlayersContentRefusesItsParts`.
`TestBugAStockPlayerThatComesBackIsNotSentTheRestOfAnotherContent` is marked as expected to fail.
