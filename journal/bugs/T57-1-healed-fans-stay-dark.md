# T57-1: a fan whose path had healed stayed dark on an idle wire

**Found by** an independent test of [T52-1's mend](T52-1-cut-off-sender-of-an-overfull-link.md), which caused it. Beside more weak paths than spare places, a healed fan waited 10 to 30 s, and not 1.

**Cause.** The spare room went to the first comers by their number, though their paths could not use it. The others got nothing, so nothing measured them.

**Fix.** The link holds anybody back only for 5 s after those without grants have really taken three quarters of their room. The tester's two cases then waited 0.6 to 0.7 s. T52-1's 24 evenings lose 2,511 s, where they lost 2,576.

**Test.** `TestWeakPathsThatLeaveAWireIdleCrowdOutNoFan`
