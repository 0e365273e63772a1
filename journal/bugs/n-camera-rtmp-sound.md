# An RTMP camera's sound never returned after its decoder died

An independent test of live cameras found it.

**Cause.** FLV had no header with which a new decoder could join.

**Mend.** Tags are written whole, and a track keeps its sequence header. A new one of the sound restarts its decoder.

`TestTheSoundOfFLVGoesOnAfterItsDecoderHasEnded`
