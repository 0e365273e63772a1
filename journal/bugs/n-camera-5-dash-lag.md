# N-camera-5: DASH was dated 9 to 11 s late, and gave a segment twice

A review of the manual found it. ffmpeg picks where to begin DASH, and cannot be told.

But a timeline gives the stamp at which its newest segment ends, and that was filmed when the segment appeared. So pictures are scheduled by their stamps, and those that are older or come twice are left out. DASH now plays three segments behind, as HLS does.
From ffmpeg's packager on loopback, in one run each on busy cores, dates were 0.26, 0.21 and 0.16 s late with segments of 1, 2 and 4 s, and no picture came twice.

A manifest with no timeline was then still 3.4 s late. It never changes, so each segment is now asked for until it appears. That costs ten more requests a second, and the start of each segment a second time.

**Open** for several periods, of which ffmpeg reads one of its own choosing, and for numbered segments that are not where or when we look for them. Neither has been tried. They play as before, in doubt.

`TestBugLiveDASHHasAKnownLag`, `TestBugDASHWithNoTimelineHasAKnownLag`, `TestBugLiveDASHBeginsAtItsNewestSegment`
