# N-players-15: a withdrawal can garble ffmpeg for good

**Found by** [a check of v0.6.0](../check-of-v0.6.0.md#scripts-on-the-real-programs), in one player of eight on one run of seven. v0.5.3 has it too. It is open.

**Cause.** ffmpeg opens its next segment early and reads it late, so the edge stops wherever the socket is full. If the take is withdrawn meanwhile, the response ends there. ffmpeg takes the next segment's bytes for the rest of that part, and never finds a box again.

The first guess was a reset that dropped unsent bytes. The test shows no reset: the player reads all 56,250 bytes that were written, of a part of 120,000. With parts of 20,000 bytes each piece was a whole part, and the bug did not show.

| A mend | Why it was not made |
|---|---|
| Send the rest of the part | It sends footage seconds after its withdrawal, and outside the link's budget |
| Fill the part with zeros | A player would decode bytes that are not the origin's, against promise 2 |
| Write a part only when the socket has room for all of it | A socket has room for a few milliseconds of video, so that a tap can overtake it |

**Test.** `TestASegmentThatIsWithdrawnBeforeItIsReadEndsBetweenTwoParts`
