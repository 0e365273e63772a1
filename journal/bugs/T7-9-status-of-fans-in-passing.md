# T7-9: the status misjudged fans who were cut off, or had just arrived

Found by a tester.

**Cause.** A fan whose report had expired was nobody's dependent, so a drained link was "safe to stop" for a moment. A fan who had yet to reach its link's sender counted as waiting for capacity.

**Mend.** One who is cut off still counts for the links that it used. One who has just named a link has 2 s to reach its sender.

**Tests.** `TestAFanWhoIsCutOffStillCountsForItsLinks`, `TestAFanIsArrivingForAWhileAfterItNamesALink`.
