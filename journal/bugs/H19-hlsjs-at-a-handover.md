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

## Still open

We logged the requests and the buffer of three players through 54 more handovers, on two busy cores. 4 of the 162 ended in a still. In each, a part of the old pathway was on its way when hls.js changed pathway.
It arrived with status 200, and never showed in the buffer. Most parts that were on their way then did.

| The part that was lost | Stills | What followed |
|---|---|---|
| In the middle of a segment | 2, of 2 s | The parts after it added nothing. hls.js began the segment again, and Chromium kept only its key frame. |
| A segment's first, redirected | 2, of 8 to 9 s | hls.js reported `fragParsingError`, left the segment out, and stood at the hole. |

So the loss is inside hls.js 1.7.5, and was not traced further. Two ways round it have not been tried. The old sender's parts pause for about 0.6 s at a handover, so one is on its way more often than need be.
And a segment's sound begins just after its key frame, which we guess is why Chromium drops the pictures after that.

`TestBugHlsJSPlaysThroughEveryHandover` shows it by chance. `TestStockPlayersPlayThroughAStoppedAndAKilledEdge` keeps its limits, and so can fail in about one run of 20.

**Tests.** `TestBugAPlayerThatIsSteeredInTheMiddleOfASegmentGetsItFromItsKeyFrame`, `TestBugASteeredPlayerThatAsksForNothingIsNoLongerOfferedOldParts`.
