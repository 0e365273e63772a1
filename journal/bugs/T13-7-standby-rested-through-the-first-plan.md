# T13-7: a phone stayed at the wrong edge for up to 15 s after plans returned

A tester restarted all three edges. One to four fans of 30 were still on the lowest rung 12 s after the first grants.

**Cause.** A phone that finds no plan at any edge rests its standby for 5 to 15 s. If the first plan then named the edge that it had tried last, the standby was kept, and so was its rest.

**Mend.** A resting standby is dropped when the path hears a plan again, as it already was when its edge asked to be left.

Test: `TestAPhoneThatHasGivenUpLookingFollowsTheFirstPlan`.
