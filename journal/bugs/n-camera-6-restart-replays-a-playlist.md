# N-camera-6: a restarted encoder played an ended playlist again

A review of the manual found it. Withdrawn footage returned with the rest.

**Cause.** Only the process knew that the playlist had been live. One with no type that lists all its segments is the same bytes as a recording.

**Mend.** The encoder leaves an empty file in its `data` folder, named by a digest of the source. It is written beside the feed, so a slow or full disk costs only a warning.

**Cost.** A restart no longer turns a finished camera into a recording. `source_kind: recording` does, as the log says.

An encoder that never saw the playlist grow then went by its numbers, and by whether its segments had been stored at the pace of filming. That failed if the server told no times. [One rule](../what-a-source-must-state.md#live-or-recorded) has replaced both.

`TestARestartedEncoderTakesNoEndedCameraForARecording`, `TestANewEncoderTakesNoEndedCameraForARecording`
