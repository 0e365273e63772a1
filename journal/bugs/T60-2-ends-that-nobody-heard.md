# T60-2. The report lost viewings that ended while an edge heard no controller

**Found by** an independent record of clients. A venue's one edge was cut off from its controllers for 40 s. The report had 12.6 of 25.6 minutes, and no doubts. With all controllers paused, the same made an earlier record's report 5% short.

**Cause.** A phone tells of a viewing's end three times, and its link forgot each tally once it was in a batch, whether or not anybody got that.

**Mend.** A link keeps each end until plans have gone on coming after it was sent. If they lapse first, it sends it again when they return. Tallies are running totals, so a repeat counts nothing twice.

**Limits.** A link keeps 32 ends of each viewer for 15 minutes, in memory. They count in the period in which they arrive.

`TestBugViewingsThatEndUnheardAreToldWhenPlansReturn`
