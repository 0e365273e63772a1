# A recording with no sound lost its still time

An independent test of video in found it.

**Cause.** Only sound could show that a step of the stamps was a still.

**Mend.** With no track of sound, a step of up to a minute is one, unless MPEG-TS shows a join there. A published FLV whose header bears its stamps out keeps any. A true jump of that size in a mute recording now holds a picture.

`TestAMuteRecordingKeepsItsStill`
