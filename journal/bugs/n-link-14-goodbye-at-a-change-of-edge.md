# N-link-14: a change of edge excuses a silence that begins within a second

**Found by** writing the test that [a review](../second-review-of-v0.5.3.md) missed: a goodbye to an edge that the phone had left excuses nothing. It was not tried on real processes.

**Cause.** The end of a connection that works is [a goodbye](../silent-fans.md), also if the phone only changes edge. A goodbye covers the reports of the next second, which its edge may still be passing on. It covers another edge's too.
Goodbyes are dated, so any later silence counts, however late the goodbye is told.

**Open.** Nothing was tried. The controller would have to keep each edge's goodbye apart, until it knows which edge brought the last report.

**Tests.** `TestAGoodbyeToAnEdgeThatThePhoneHadLeftExcusesNoLaterSilence`, `TestBugFansWhoLoseTheirLinkJustAfterAChangeOfEdgeAreCutOff`
