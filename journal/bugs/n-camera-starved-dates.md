# An encoder that was short of processor time dated late

A review of the manual and the history listed it. A first mend only put those dates in doubt.

**Cause.** The dater took every lasting delay for lost time, though the feeder knew that the pictures were waiting for the encoder.

**Mend.** While they wait, no later date begins. A camera's first date, and one after a late return from a hole, still go by the clock. Such footage stays in doubt.

**Cost.** A loss that the stamps hide meanwhile is dated early until the encoder has caught up.

`TestBugAStarvedEncoderDatesByTheStamps`
