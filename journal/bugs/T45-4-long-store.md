# T45-4: a camera with over 12 s in store was paced as a recording

An independent test of [the mend of N-camera-1](n-camera-1-recording-rushes.md) found it. Such a camera stayed 14 s late, with wrong dates and no doubt. Before that mend it was 2 s late, as silently.

A stream is now a recording only if it still gains on the clock a round after it is 12 s ahead, which costs it a second more at its start. What a camera had in store no longer counts against it later.
Any source that is paced on such a guess, and not because it ended or states a length, is in doubt. `source_kind` ends that.

`TestACameraWithALongStoreIsNoRecording`
