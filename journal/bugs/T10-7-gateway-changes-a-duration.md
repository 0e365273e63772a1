# T10-7: the gateway changed a listed segment's duration

Found by a tester. The gateway lists a camera's segment from its first part on, so that a player starts at once. Its duration was then a guess, which was corrected if the camera dropped.

| Option | |
|---|---|
| List only whole segments | Its players would be 2 s further behind. Not built. |
| Keep the guess | It would misstate the segment for good, as in [W13](W13-short-segments.md). Not built. |
| Let the time stamps jump to the listed end | A player that has already waited for the camera would then wait again, or skip. Not built. |
| Make the guess come true | Built. The gateway's stream has no gaps and its numbers are its own, so it fills the segment with the parts that follow. The rest of their seq is a shorter segment, whose duration is known when it begins. |

The cost is that after a drop one segment begins with no key frame, so a player that joins just there shows its first picture up to 1.8 s into it. Every part now carries the stream's tables.
The very last segment of a viewing can still hold less than it was listed with, since nothing follows to fill it. Apple's players have not been tried.

`TestAListedSegmentKeepsItsDuration`.
