# A gap after a backlog was taken for a jump

`TestALiveCameraByHTTPIsHeldAgainstTheClock` failed once in CI, with flashes 133 ms early.

**Cause.** A step of the stamps was a jump if its picture came over one frame sooner than the promptest so far. But that one is only a bound. After a slow start or a relay's store all earlier pictures are late, and a gap empties the queue.

**Mend.** The clock refutes a step only by more than it can itself be off: 5 s while the source still gains on it or is young and has really paused, and else half the gap, up to 0.5 s. Sound with the same gap as the pictures is believed. The cost: a true jump of under 5 s in a backlog becomes a hole.

`TestAGapKeepsItsLengthThoughAllBeforeItCameLate`, `TestAGapKeepsItsLengthThoughItEndsASteadyDelay`, `TestAGapInARelaysStoreKeepsItsLength`

**A wrong guess.** The first mend knew a backlog only by its shrinking. On overloaded cores it does not shrink, and the test failed again. So in its first 10 s a source must also keep an even pace before the clock counts against it.
That in turn took a step of a young RTSP camera's clock for a gap, in `TestSoundStaysInStepWhenAnRTSPCamerasClockIsSet`. The relay sees such a step in the reports, and now says so.
