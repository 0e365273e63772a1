# T53-6: a camera's monitor at the replay desk stayed dead after a short drop

An independent test unplugged a camera for 5 s. Its monitor stood still until a reload, under a caption that showed no fault.

**Cause.** When the footage ran out, the monitor sought its last pictures. Chromium never ended that seek, and the monitor made no other while one was under way.

**Fix.** A seek that has taken a second may be replaced.

**Test.** `TestAMonitorOutlastsASeekThatNeverEnds`
