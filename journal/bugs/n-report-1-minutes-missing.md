# N-report-1: a night with no faults had 787 minutes of 812

An independent check of recorded requests found it once. Its record was not kept, so the cause is inferred.

**Cause.** The check kills every node a few seconds after the last fan, and reads the report after that. Controllers saved every 15 s, and 25 minutes are 4.6 s of its 325 fans.
A rerun on slower cores, where the kill came later, had 665.219 minutes before it and 665.199 after. Its checker had 672.4, of which 3.0 are parts that overlap. The other 0.6% was not traced.

**Fix.** A change is saved after a second, or after 50 times as long as the last save took, up to 15 s. That costs a small venue a write each second while fans watch.

**Test.** `TestAPowerCutSoonAfterTheLastFanLosesNothing`.
