# T10-7: the gateway changes a listed segment's duration

Found by a tester. The gateway lists a camera's segment from its first part on, so that a player starts at once. Its duration is then a guess, which is corrected if the camera drops.

**Open.** Listing only whole segments would put its players 2 s further behind. Keeping the guess would misstate the segment for good, as in [W13](W13-short-segments.md). Neither was built.
