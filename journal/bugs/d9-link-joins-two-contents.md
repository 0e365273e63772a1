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
A restart cost hls.js 2.4 s at worst, against 1.1 s without it. With or without it, Shaka on `ladder.m3u8` did not follow the steering, and [stood still while its link was drained](n-players-2-shaka-on-a-drained-link.md). Shaka asks for several parts at once, so part 1 can overtake part 0 and be refused: it asked again 0.15 s later, with no stall.

## Players that share a ticket

Every top playlist now gives its player a name, as `2_3f9a01c2/`. It is in each later address, preload hints too, and steering keeps it. A link sends a later part only
to the name that began the segment there. So a link that has forgotten a player refuses it.

A player that opens `2/index.m3u8` has no name. Nothing sends it to another link, so all such players of a ticket get a segment from one link, which holds them to one content. Where the link may have forgotten them, after
a restart or a long pause, it refuses the segment's later parts. That was a second way to two contents, and had been closed only for led players. The gateway is a phone, and checks each part against the last.

A digest in a part's address would not have done. A player that changes links takes the new link's playlist, and so the new link's digests, and a preload hint is written before its part exists.

It costs a low-latency player with no name up to three segments after its link restarts. A player that loaded `ladder.m3u8` from an older link is not steered until it loads it again.

## A player that comes back

A link cannot know what a player has had from another. One that begins a segment here, fetches its first part again from another link, and comes back for the rest, all within the few seconds for which
parts are listed, sends the very requests of one that threw the other link's part away. hls.js does begin a segment again when it is steered, but has not been seen to return for the rest.

The cause cannot be taken away at the origins. Two that cannot reach each other, but that the encoder and links can, must both sign, since each may be the only one left. No digest in an address helps, since on its
return the player takes the first link's playlist again. So either links tell each other of every segment that a player begins, which fails just when the first link does, or only one link may send a player parts.

A first try fixed that link for good. Shaka, which is redirected, then stood for 5.46 s at a drain. Now the right can be handed over (`internal/core/stock/handover.go`):

- A name has the id of a link, and only that link sends single parts under it. Steering keeps the name, since a steered player comes and goes unseen. Any other link sends it whole segments, which are joined to nothing.
- A link that redirects a part or a playlist gives the player a name of the neighbour's, and sends no more of what the player may begin again there.
- It gives the same name each time, until the player begins a segment with it again. It then never gives that name again, so the neighbour sends no more of what was begun under it.

No rule uses a clock, and a link that restarts only refuses more. They rest on a player taking its addresses from its latest playlist, and using a whole segment only once it has all of it.
One that a venue's own balancer or playlist spreads over two links, with no name or with two, makes the very requests of two players, and no link can tell.

A playlist with no parts had hls.js pass over the segment that it was in, and stand for 1.29 s. So another link's playlist lists each segment as one part of 2 s.

These are the longest still pictures in seconds, with each run listed. Other work kept the cores full, and stills of up to 0.5 s also came with no fault.

| Player | Its link is | Before | After |
|---|---|---|---|
| hls.js | Drained, and then killed | 2.07 | 0.10, 0.29 |
| hls.js | Drained and put back, twice | 2.07, 2.18 | 0.32, 0.34, 0.50 |
| hls.js | Killed and restarted | 0.36 | 0.34 |
| hls.js | Killed | 0.19 | 0.43 |
| Shaka | Drained, and then killed | 1.97 | 0.77, 0.28 |
| Shaka | The same, and then the next link too | Not run | 0.43 |
| Shaka | Drained and put back, twice | Not run | 0.55 |
| Shaka | Killed and restarted | 5.79 | 5.69 |
| ffplay | Drained | Not run | 0.21 |

The runs before had the busier cores, so the table shows no loss, and not a gain. After a restart Shaka keeps asking for the rest of the segment that it was in, which the link must refuse, until that is no longer listed.

It costs a steered player its parts for as long as it is away, and so for good if its link stays down. With a `live_delay_s` of 2 or less, it must fall back to over 2 s behind the camera.

### Attacked

An independent review ran hls.js and Shaka through drains, kills and rolling restarts, and cut off Shaka's first part of a segment after a handover. No player was sent parts of one segment by two links.
Taking out any of the four rules, or the playlist of whole segments, fails a test. But the new name [made hls.js give up its link](n-players-7-renamed-segments.md), which is mended.

The review also measured the cost to hls.js. Each cell has the longest wait of each of two players, in seconds, by the video element's events. The machine was heavily loaded, and the players began
up to 1.7 s further back than they were told to.

| `live_delay_s` | Its link is | Before the handover | With it |
|---|---|---|---|
| 1 | Killed | 0, 0 | 2.01, 2.14 |
| 2.5 | Killed | 0.70, 0.65 | 0, 0 |
| 0.6 | Drained | 0, 0.29 | 0, 0 |
| 0.6 | Put back after that | 0, 3.07 | 0.49, 2.03 |
| 2 | Drained | 0, 0.07 | 0, 0 |
| 2 | Put back after that | 0, 0 | 0.61, 0.48 |

So a move can cost one wait, more often than before, after which the player stays 3 to 4.5 s behind the camera. None of these waited again while it was away. With or without the handover, hls.js can take
2 to 4 s to ask a new link for video if its buffer ends with a segment, and one that is sent whole segments is always in that state.

ffplay, mpv and GStreamer take whole segments anyway, and their redirects are as they were. They played on through two drains, with stills of up to 1.14 s, the longest of which came before the first.

An independent review checked the replacement of `TestAStockPlayerIsNotSentTheRestOfAnothersContent`. The old test gave its second link the very calls of one honest player with no name, which another test requires it to serve. The new one
fails if `ladder.m3u8` names nobody. It does not cover two players with no name whom an app, or a balancer of its own, moves between links.

## Tests

`TestAStockPlayerIsNeverSentPartsOfTwoContents`,
`TestALinkNeverJoinsThePartsOfTwoContents`, `TestAPartOfAnotherContentIsRefusedAndTheSegmentGoesOn`, `TestAStockPlayersResponseIsNeverFinishedFromAnotherContent`, and
`TestBytesThatAreSignedButNotTheAnnouncedOnesAreRefused`, which is back. For players that share a ticket: `TestAStockPlayerIsNotSentTheRestOfAnothersContent` on two real links,
`TestEachPlayerThatPicksItsOwnRungHasItsNameInEveryAddress` and `TestALinkThatMayHaveForgottenAnUnnamedPlayersContentRefusesItsParts`.
For a player that comes back: `TestAStockPlayerThatComesBackIsNotSentTheRestOfAnotherContent`, whose two links now have different ids, and
`TestAStockPlayerGetsTheRestOfASegmentOnlyFromTheLinkOfItsLastFirstPart`, which walks a player at random among three links that drain and restart, and fails if any of the three refusals is taken out.
Also `TestAPlayerThatIsHandedOverLosesNoPart`, `TestAPlayerWithAnotherLinksNameIsOfferedOnlyWholeSegments` and `TestOnlyTheLinkThatMaySendAPlayerPartsHandsThatOver`.
