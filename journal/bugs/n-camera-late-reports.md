# An RTSP camera's sound stayed 0.6 s late

An independent test of live cameras found it.

**Cause.** ffmpeg starts each track at its own first packet, and corrects that at the first sender reports. The timeline took the correction for a jump.

**Mend.** The relay, which sees the reports, says when they first come. For the next 10 s the stamps are believed, so a true jump of one track in that time is too.

`TestTracksThatAreRelatedLateComeIntoStep`, `TestOnlyAReportAfterATrackHasBegunRelatesItLate`
