# T60-2, T63-1, T63-2. The report lost viewings that ended while an edge heard no controller

**Found by** an independent record of clients. A venue's one edge was cut off from its controllers for 40 s. The report had 12.6 of 25.6 minutes, and no doubts. With all controllers paused, the same made an earlier record's report 5% short.

**Cause.** A phone tells of a viewing's end three times, and its link forgot each tally once it was in a batch, whether or not anybody got that.

**Mend.** A link keeps each end until plans have gone on coming after it was sent. If they lapse first, it sends it again when they return. Tallies are running totals, so a repeat counts nothing twice.

An independent test of that mend found two faults:
- T63-1, which it had caused: ends that were repeated after `new-event` counted in the new event. A link now drops its ends when the event changes, and repeats none until it has heard origins and controllers for 2 s.
- T63-2: after a cut of 130 s, only 39 of 63 minutes counted. The phone's running tally came first, and its ticket's allowance then fell to a minute. An end may now use all the time that one screen could have shown.

**Limits**, until [tallies were dated](../report-gaps.md). A link keeps 32 ends of each viewer for 15 minutes, in memory. They count in the period in which they arrive. A phone that vanishes meanwhile tells no end.

`TestViewingsThatEndUnheardAreToldWhenPlansReturn`, `TestAViewingOfTheLastEventIsNotRepeatedInTheNext`, `TestEndsThatComeAfterALongOutageCountInFull`
