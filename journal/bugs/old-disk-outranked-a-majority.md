# An old disk outranked a majority, if the clocks had gone back

**Mended.** An audit of the manual listed it. Terms start at the date. If the store was founded again after the clocks had gone back, a copy from before that had the highest term. It won unless an edge showed a later plan within 3 s.

A log that lacks a plan which a majority has applied now never wins. That costs nothing. `TestAnOldDiskDoesNotOutrankAPlanThatAMajorityHasApplied`
