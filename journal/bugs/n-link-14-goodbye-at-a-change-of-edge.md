# N-link-14: a change of edge excuses a silence that begins within a second

**Found by** writing the test that [a review](../second-review-of-v0.5.3.md) missed: a goodbye to an edge that the phone had left excuses nothing. It was not tried on real processes.

**Cause.** The end of a connection that works is [a goodbye](../silent-fans.md), also if the phone only changes edge. A goodbye covered the reports of the next second, which its edge may still be passing on. It covered another edge's too.
Goodbyes are dated, so any later silence counts, however late the goodbye is told.

**Fix.** The controller keeps each edge's goodbye apart until the last report has expired. It covers that second only if the same edge brought the report.

**Cost.** An app that is killed within a moment of its first report at some edge may count as silent, since that edge tells no goodbye for so young a connection.

**Tests.** `TestAGoodbyeToAnEdgeThatThePhoneHadLeftExcusesNoLaterSilence`, `TestFansWhoLoseTheirLinkJustAfterAChangeOfEdgeAreCutOff`, `TestAGoodbyeCoversTheReportsThatItsEdgeHasYetToPassOn`
