# Sound fell silent after a change of its sample rate

An independent test saw it once, with MP2 in Matroska. ffmpeg stamps the first frame at the new rate by the old one, 1.3 s too early in that clip. The timeline took that for a jump and waited for the pictures to follow, so the rest was published silent.

One stamp that lies far from neighbours which leave just room for it is now put between them.

`TestSoundOutlastsAChangeOfItsSampleRate`
