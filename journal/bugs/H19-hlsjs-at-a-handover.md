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

The one still that remains lasted 2 s. hls.js had begun the segment again by itself, got every part in time, and reported no stall. Its cause is not known, and it has no test of its own.

**Tests.** `TestBugAPlayerThatIsSteeredInTheMiddleOfASegmentGetsItFromItsKeyFrame`, `TestBugASteeredPlayerThatAsksForNothingIsNoLongerOfferedOldParts`.
