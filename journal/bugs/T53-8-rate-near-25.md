# T53-8: a JPEG camera at 24.7 a second was in doubt for good

A tester found it.

**Cause.** A rate within 2% of ffmpeg's count was taken for that count, since jitter can put one measurement so far off. The stamps then drifted by more than any clock.

**Mend.** Once seven rates are known, their mean holds as it is.

`TestARateNearTheCountedOneIsFollowed`
