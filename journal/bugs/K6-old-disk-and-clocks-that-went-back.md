# K6: an old disk won if the clocks had gone back and no edge called

An audit of the journal found it. With every controller present, only the links and a majority's applied plan could overrule a log with a higher term.

**Fix.** The witnesses' newest plan does too. They are asked only if the logs disagree, which can cost such a start a second. With no witnesses and no edge, nothing is left that knows.
[The other cases](N-controllers-8-snapshot-loses-plans.md#the-second-evening-is-mended) have no fix.

**Test.** `TestAnOldDiskDoesNotOutrankAPlanThatAWitnessKnows`.
