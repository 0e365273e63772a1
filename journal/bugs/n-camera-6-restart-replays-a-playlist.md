# N-camera-6: a restarted encoder played an ended playlist again

A review of the manual found it. Withdrawn footage returned with the rest.

**Cause.** Only the process knew that the playlist had been live. One with no type that lists all its segments is the same bytes as a recording.

**Mend.** The encoder leaves an empty file in its `data` folder, named by a digest of the source. It is written beside the feed, so a slow or full disk costs only a warning.

**Cost.** A restart no longer turns a finished camera into a recording. `source_kind: recording` does, as the log says.

**Open** for an encoder that never saw the playlist grow, to which [nothing can show it](n-camera-what-cannot-be-told.md): `TestBugANewEncoderTakesNoEndedCameraForARecording` and `TestBugADeadCamerasPlaylistIsNotOpened` give it the same bytes, and want opposite answers.
Origins could keep the mark for another machine, with a new field in declarations. That was not tried.

`TestBugARestartedEncoderTakesNoEndedCameraForARecording`
