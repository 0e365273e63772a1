# N-players-2: Shaka stood still for as long as its link was drained

## How it showed

An operator drained a link from which Shaka played `ladder.m3u8`. The picture stood from the end of its buffer until the drain was undone, or for good.

## Cause

A stock player has one path, so the plan has it wait once that link is drained, and the link answers 503. Only Content Steering led it away. Shaka 5.3 heeds that
only among pathways that the top playlist lists, and ignores a clone's `PER-VARIANT-URIS`. ffmpeg, mpv, VLC and GStreamer know no steering at all.

## Fix

A link that is draining, stopping or set aside finishes the segment that a player is in. It redirects each later segment to the neighbour that steering puts first, and remembers that, so all
of a segment's parts come from one link even if the drain is undone. Once the player is in no segment of its own, it redirects the playlist too, and Shaka then stays with the neighbour.
A request is redirected only once. A player with no name is not, [since the neighbour could take it for another](bug-d9-link-joins-two-contents.md#players-that-share-a-ticket).

Listing the neighbours in the top playlist was not built. Shaka would change links in mid-segment, be refused the rest, and shun that neighbour for a minute. ffmpeg would open all three.

## Cost

A round trip for each request of a player that keeps to the drained link's address. If the neighbour is down or draining too, the player waits as it did before.

## Tests

`TestBugADrainingLinkFinishesAPlayersSegmentAndSendsItOnForTheNext` and `TestBugADrainingLinkRedirectsAPlayerThatIgnoresSteering`, with no clock. `TestBugShakaLeavesADrainedLink` has
the real player, whose link is drained and then killed. Without the fix it stood for the last 12 s of that test.
