# K23: the report's peaks and events were wrong after a split

An audit of the manual found it. Two sides' peaks were not added, fans who were cut off from a new event counted in the old one or in both, and an origin's slow clock gave the first event earlier viewing.

**Cause.** Sums grew as tallies came, in the event that an edge named, and peaks were samples.

**Fix.** [Every figure is computed from facts](../report-from-facts.md), which also has the cost, and why a nameless player's restart cannot be told.

**Tests.** `TestASplitChangesNoFigure`, `TestFoldingChangesNoFigure`, `TestAnEventBeginsByTheControllersClock`, `TestTheReportsOfAnEarlierReleaseOpenWhole`.
