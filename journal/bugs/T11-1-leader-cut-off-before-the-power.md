# T11-1: Good disks waited if the leader was cut off just before the power failed

Found by a tester.

**Cause.** The cut-off leader logged a plan that nobody acknowledged, and the others elected. Its disk was then a plan ahead of the best log, which counted as behind.

**Mend.** A disk may end within four slots of the best log on either side. The simulation's cuts still never take a leader's network first.

**Test.** `TestALeaderThatWasCutOffJustBeforeThePowerIsVouchedFor`.
