# N-camera-5: DASH was dated 9 to 11 s late, and gave a segment twice

A review of the manual found it. ffmpeg picks where to begin DASH, and cannot be told.

But a timeline gives the stamp at which its newest segment ends, and that was filmed when the segment appeared. So pictures are scheduled by their stamps, and those that are older or come twice are left out. DASH now plays three segments behind, as HLS does.
From ffmpeg's packager on loopback, in one run each on busy cores, dates were 0.26, 0.21 and 0.16 s late with segments of 1, 2 and 4 s, and no picture came twice.

**Open** for a manifest with no timeline, which was 3.4 s late and in doubt. That never changes, and numbers its segments by its server's clock. So a server whose clock is off serves the same manifest as one whose clock is right.

Tried: ask for each segment until it appears, in the commit "playlist: date DASH with no timeline by asking for its segments". With a window of five segments, dates were 0.14 s late.
But for such a manifest ffmpeg picks segments by the clock, and jumps ahead when it is held back. With no stated window two thirds of the video were lost, and with a window of three, five sixths. So that was taken out.
What is left is to fetch the segments ourselves, which several periods would need too. That has not been tried.

`TestBugLiveDASHHasAKnownLag`, `TestBugLiveDASHBeginsAtItsNewestSegment`
