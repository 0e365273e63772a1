# N-supply-1: a fan beside a link whose backhaul stayed slow could stall for over a second

## How it showed

In six runs of the first test below, a fan's longest stall was 0, 0, 0.01, 0.30, 0.96 and 1.00 s, against a limit of 1 s. In ten more there were four with a stall, the worst of 1.72 s.

## Cause

The origins' news shares its connection with video, and waits behind all that is in the sockets, cancelled or not. On the slow link it was up to 9 s late. The link counts only published
segments as behind, so with no news it found none, and said that it was well. The plan booked it in full, and it sent nothing for up to 12 s. Meanwhile its fans took
the rungs of four links from the other three, and all their buffers ran down.

## Fix

A link that has been slow in the last 8 s counts as slow for as long as its news of cameras is over 1 s old on arrival (`core/relay/health.go`). Prompt news ends that at once, and so do 8 s with none.
Late news alone makes no link slow, since a link that connects is told of old parts too. In 31 runs with this, no fan stalled at all.

Three other ways were tried, in two to six runs each, and each still had stalls, though the second only on an overloaded machine: finding a relapse sooner, setting the link aside as soon as it is slow, and staying slow while cancelled parts arrive.

## Cost

A slow link stays out for some seconds longer. It still tries again with all its fans, and takes up to 4 s to find that it is still slow. Their buffers cover that.

## Tests

`TestFansPlayOnBesideALinkWhoseBackhaulIsSlow` has real processes. In virtual time: `TestALinkStaysSlowWhileItsNewsIsLate`.

## Attacked

An independent review suspected that the watch renews itself for good with an encoder that sends whole segments, whose first parts are 2 s old. It does not: news is as old as the time since the origin
published it (`Catalog.Publish`), not since it was filmed. `TestALinkThatWasSlowIsWellAgainThoughItsCamerasSendWholeSegments` holds the link's half of that. A copy from the other origin keeps that
origin's date, and so is late by 0.3 s and its transfer, which is under the second that counts.
