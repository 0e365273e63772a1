# An encoder that was short of processor time dated late

A review of the manual and the history listed it. A first mend only put those dates in doubt.

**Cause.** The dater took every lasting delay for lost time, though the feeder knew that the pictures were waiting for the encoder.

**Mend.** While they wait, no later date begins. A camera's first date, and one after a late return from a hole, still go by the clock. Such footage stays in doubt.

**Cost.** A loss that the stamps hide meanwhile is dated early until the encoder has caught up.

`TestAStarvedEncoderDatesByTheStamps`

## If it starts so

A review of that mend listed it. With a twentieth of the processor time for its first 25 s, an encoder's first seconds stayed 11.3 s late for good. In a simulation with a smaller shortage, they were not even in doubt.

**Cause.** A first date counted as sure while it was provisional, and a sure date never moves. Nor did that of a part which had waited.

**Mend.** If no part was prompt by the time that the first date is final, all are in doubt until they come evenly, and their dates follow the prompter ones. The same run then ended 0.23 s late, beside 0.20 s for a camera with no fault.
MPEG-TS and FLV need not wait for that, since they are [dated by their bytes](n-camera-what-cannot-be-told.md#n-camera-3): 0.15 s late while the shortage lasted.

**Cost.** That footage stays in doubt, and so does a relay's store of over 8 s.

`TestAnEncoderThatStartsStarvedIsDoubtedAndThenDatedRightly`
