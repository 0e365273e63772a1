# P1: a seek lost 2 s of a take whose key frames are early

Found by a tester. Origins take a segment that begins up to 0.1 s early. The page put a segment's nominal start at time 0, so Media Source dropped such a
key frame, and every picture up to the next.

The page now reads the first picture's time. If that is early, it starts the timeline further in, as for a seek inside a segment. Doing that always would add a seek
to every tap, and a constant offset of 0.1 s would be a gap before the first picture. Neither was built.

Test: `TestASeekToAnEarlyKeyFrameLosesNoPicture`, in Chromium. The decoder had 4.00 s of 6.
