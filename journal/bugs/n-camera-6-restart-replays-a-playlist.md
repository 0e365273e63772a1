# N-camera-6: a restarted encoder played an ended playlist again

A review of the manual found it. Withdrawn footage returned with the rest.

**Cause.** Only the process knew that the playlist had been live. One with no type that lists all its segments is the same bytes as a recording.

**Mend.** The encoder leaves an empty file in its `data` folder, named by a digest of the source. It is written beside the feed, so a slow or full disk costs only a warning.

**Cost.** A restart no longer turns a finished camera into a recording. `source_kind: recording` does, as the log says.

An encoder that never saw the playlist grow now asks when two of its last segments were stored. If they are as far apart as they were filmed, to 1.5 s, it was a camera's.
So a camera's own recording needs `source_kind: recording` if its files keep their times, and so does one that happened to be encoded at just its own speed.

**Open** if the server tells no times, or the playlist has under about 8 s. Then [nothing can show it](n-camera-what-cannot-be-told.md): `TestANewEncoderTakesNoEndedCameraForARecording` and `TestADeadCamerasPlaylistIsNotOpened` give it the same bytes, and want opposite answers.
A mark at the origins would not close it either, since the first encoder to connect may come after the end. It was not built.

`TestARestartedEncoderTakesNoEndedCameraForARecording`, `TestAnEndedPlaylistThatWasStoredAsItWasFilmedIsNoRecording`
