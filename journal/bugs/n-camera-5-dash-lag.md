# N-camera-5: DASH was dated 9 to 11 s late, and gave a segment twice

A review of the manual found it. ffmpeg picks where to begin DASH, and cannot be told.

But a timeline gives the stamp at which its newest segment ends, and that was filmed when the segment appeared. So pictures are scheduled by their stamps, and those that are older or come twice are left out. DASH now plays three segments behind, as HLS does.
From ffmpeg's packager on loopback, in one run each on busy cores, dates were 0.26, 0.21 and 0.16 s late with segments of 1, 2 and 4 s, and no picture came twice.

A manifest with no timeline was still 3.4 s late and in doubt. That never changes, and numbers its segments by its server's clock. So a server whose clock is off serves the same manifest as one whose clock is right.

Tried: ask for each segment until it appears, in the commit "playlist: date DASH with no timeline by asking for its segments". With a window of five segments, dates were 0.14 s late.
But for such a manifest ffmpeg picks segments by the clock, and jumps ahead when it is held back. With no stated window two thirds of the video were lost, and with a window of three, five sixths. So that was taken out.

It works now that [the segments are relayed](T56-1-dash-in-jerks.md): dates were 0.08 and 0.09 s late with no window and with one of three. That costs 10 to 20 more requests a second, and the start of each segment twice.
Of several periods the last is played, and a new one is a break that loses a segment or two.

A `SegmentList` is now read as a timeline, and relayed. If the packager's clock is over 12 segments off, the search goes on to the last file, or begins again by the server's `Date`. Low latency is relayed too, but stays flagged:
an origin that streams shows a segment when it begins, and a folder when it ends. To read each to its end would tell, and would double the source's traffic, so that was not built.

Where segments are ranges of one file, the HTTP is irregular or none is found, ffmpeg still picks where to begin. Such a camera is timed by its arrival, and flagged. To refuse it would stop a camera that plays.
`TestEveryFormOfLiveDASHPlaysThreeSegmentsBehind`, `TestDASHWithNoTimelineHasAKnownLag`, `TestDASHWhoseSegmentsCannotBeFoundIsFlagged`

`TestLiveDASHHasAKnownLag`, `TestLiveDASHBeginsAtItsNewestSegment`, `TestDASHWithNoTimelineIsDatedByItsSegments`, `TestDASHWithSeveralPeriodsHasAKnownLag`
