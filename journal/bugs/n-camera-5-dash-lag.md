# N-camera-5: DASH was dated 9 to 11 s late, and gave a segment twice

A review of the manual found it. ffmpeg picks where to begin DASH, and cannot be told.

But a timeline gives the stamp at which its newest segment ends, and that was filmed when the segment appeared. So pictures are scheduled by their stamps, and those that are older or come twice are left out. DASH now plays three segments behind, as HLS does.
From ffmpeg's packager on loopback, in one run each on busy cores, dates were 0.26, 0.21 and 0.16 s late with segments of 1, 2 and 4 s, and no picture came twice.

**Open** for a manifest with no timeline, which was 3.4 s late and in doubt. That never changes, and numbers its segments by its server's clock. So a server whose clock is off serves the same manifest as one whose clock is right.
To ask for each segment until it appears would tell, and has not been tried. Nor have several periods.

`TestBugLiveDASHHasAKnownLag`, `TestBugLiveDASHBeginsAtItsNewestSegment`
