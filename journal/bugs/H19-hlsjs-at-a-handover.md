# H19: hls.js stood for a second at a planned handover

Found by `TestStockPlayersPlayThroughAStoppedAndAKilledEdge`. We then stopped the sender eight or ten times under two or three players, and read their requests.
hls.js follows steering in the middle of a segment. In half of the handovers it asked the new sender for the next part, was refused, and stayed with a spare, which sends only whole segments.

| | Handovers | Refused | Stood for over 0.5 s |
|---|---|---|---|
| As it was | 24 | 13 | 3 |
| Redirect that part to the last sender | 24 | 13 | 2 |
| Send it with the parts before it | 16 | 0 | 2 |
| And unlist that segment's parts after its last | 20 | 0 | 1 |
| **And, instead, unlist old parts when the player is idle** | 30 | 0 | 1 |

The redirect could not work: an edge can show another only a guest's ticket, and so not the viewer who began the segment. It was not committed.
In the third and fourth rows hls.js asked for nothing for up to 4 s, until parts that it had fetched only from the last sender had left the playlist.

## Lost parts

We logged the requests and the buffer of three players through 54 more handovers, on two busy cores. 4 of the 162 ended in a still. In each, a part of the old pathway was on its way when hls.js changed pathway.
It arrived with status 200, and never showed in the buffer. Most parts that were on their way then did.

| The part that was lost | Stills | What followed |
|---|---|---|
| In the middle of a segment | 2, of 2 s | The parts after it added nothing. hls.js began the segment again, and Chromium kept only its key frame. |
| A segment's first, redirected | 2, of 8 to 9 s | hls.js reported `fragParsingError`, left the segment out, and stood at the hole. |

hls.js's own log gave the cause. It drops any video that arrives between its change of pathway and the new playlist. If that playlist comes just afterwards, it also marks the segment as a gap.
Otherwise it appends the parts after the hole, and then the segment again. We infer that the sound's step back then makes Chromium wait for another key frame.

So the edges now keep the two apart in time (`hlsserver/switchover.go`). Four or six players ran through each row, with each new pathway's first playlist up to 0.15 s late, or 0.1 s on the wider ladder. A handover counts once for each player.

| | Ladder, kbit/s | Handovers | Parts dropped | Stills over 0.4 s |
|---|---|---|---|---|
| As it was | 100, 180 | 60 | 19 | 1 |
| All are steered 1.2 s after the handover, in a pause of the video | 100, 180 | 72 | 0 | 0 |
| As it was | 100, 600 | 40 | 6 | 5 |
| The same 1.2 s | 100, 600 | 40 | 0 | 11 |
| Steering is held from the announcement, and goes at the handover | 100, 600 | 48 | 1 | 3 |
| And the new sender refuses nobody, and those who ask late go 0.5 s later | 100, 600 | 48 | 0 | 0 |
| The same, with two halls on the four cores | 100, 600 | 96 | 5 | 18 |
| Instead, all go once all have asked | 100, 600 | 80 | 0 | 7 |
| **And the new playlist opens with no newer segment.** | 100, 600 | 64 | 0 | 0 |

- The first design (f13b0857) looked perfect on the narrow ladder, and was worse than none on the wide one. It kept players with an edge that had no grants.
- The plan has a stock player wait until the new sender lists it, so its first request there got 503, and hls.js paused for 1 s.
- If an old part ends while the new playlist has a later segment, hls.js takes that one first, goes back, and loses it. That was three of the seven stills.

## Begun segments

At least three of the others were whole segments that the old sender had begun. As a guest it has a few hundredths of the link, and one took 4.7 s. The last row met none by chance.
**A wrong guess:** that a guest need only lend its idle capacity. The marked test fails with that too, and passes without it on a link of 1 Gbit/s, so the limit is the guest's budget.
A guest now borrows twice the bitrate of each such download. `TestTheLastSenderFinishesAStockPlayersSegmentAsFastAsItPlays`

## Still open

- With `live_delay_s: 1` there were 16 stills in 72 handovers before, and 18 with the first design. hls.js fetches again the segment that it is playing. The last design was not measured there.
- Joining a segment's sound to its key frame was not tried.

**Tests.** `TestHlsJSDropsNoPartAsItChangesPathway`, which failed twice in two without the mend, `TestHlsJSPlaysThroughEveryHandover`, `TestNoVideoOfTheOldPathwayEndsAsAPlayerIsSteered`,
`TestAPlayerThatIsSteeredInTheMiddleOfASegmentGetsItFromItsKeyFrame`, `TestASteeredPlayerThatAsksForNothingIsNoLongerOfferedOldParts`.
