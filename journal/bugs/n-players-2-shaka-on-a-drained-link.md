# N-players-2: Shaka stood still for as long as its link was drained

## How it showed

An operator drained a link from which Shaka played `ladder.m3u8`. The picture stood from the end of its buffer until the drain was undone, or for good.

## Cause

A stock player has one path, so the plan has it wait once that link is drained, and the link answers 503. Only Content Steering led it away. Shaka 5.3 heeds that
only among pathways that the top playlist lists, and ignores a clone's `PER-VARIANT-URIS`. ffmpeg, mpv, VLC and GStreamer know no steering at all.

## Fix

A link that is draining, stopping or set aside finishes the segment that a player is in. It redirects each later segment to a neighbour, and remembers that, so all
of a segment's parts come from one link even if the drain is undone. Once the player is in no segment of its own, it redirects a low-latency player's playlist too, and Shaka then stays with the neighbour.
A request is sent on only once. A player with no name is not, [since the neighbour could take it for another](d9-link-joins-two-contents.md#players-that-share-a-ticket).

Listing the neighbours in the top playlist was not built. Shaka would change links in mid-segment, be refused the rest, and shun that neighbour for a minute. ffmpeg would open all three.

## Cost

A round trip for each request of a player that keeps to the drained link's address. If [both neighbours are down or draining](n-players-4-sent-to-a-dead-neighbour.md), the player stays, and fares as it did before.

## Attacked

An independent review found five faults in the first fix, and mended them:

| Fault | Mend |
|---|---|
| Shaka kept the mark of a redirected request in its playlist's address, so it could be moved only once. In a rolling restart its picture stopped when the second link did. | A link that is not draining redirects such a playlist to its own plain address. Through two drains and two kills, Shaka stood for 0.06 s at most. |
| ffmpeg's playlist was redirected too. It gains nothing, since it comes back for each reload, and one reload that a dead neighbour fails ends it. | Only a request with `_HLS_msn` is sent on. ffplay stood for 0.08 s at most in a drain. |
| A neighbour that had started since the encoder's seqs went back has lower numbers. | A playlist whose numbers are shifted is not sent on. Its segments are, but the player stops with the link. |
| A whole segment that had been sent on once was sent on again after the drain was undone. A replay that asked for it could not get past a dead neighbour. | A whole segment is sent on only while the link drains. |
| A whole segment that the player had fetched before was answered with 503 and not sent on, as after a seek back. | The same. |

Only the first was seen in a real player. A redirect's host comes from the venue file alone, so a stranger cannot aim it, and the ticket goes only where steering already sent it.

A second review read the redirects of playlists, and found no loop. Whether a player is in a segment is known only for each ticket, so of two players that share one, a playlist can move early or late.

## Tests

`TestADrainingLinkFinishesAPlayersSegmentAndSendsItOnForTheNext` and `TestADrainingLinkRedirectsAPlayerThatIgnoresSteering`, with no clock. `TestShakaLeavesADrainedLink` has
the real player, whose link is drained and then killed. Without the fix it stood for the last 12 s of that test.
The review added `TestAPlayerThatWasSentOnIsSentOnAgainWhenItsNewLinkDrains`, `TestADrainingLinkKeepsAPlaylistThatItsNeighbourCouldBreak` and `TestAWholeSegmentIsSentOnForJustAsLongAsTheLinkDrains`.
