# T9-2: a stock player's handover counted as a viewing with no wait

Found by a tester.

**Cause.** Each edge tallies a stock player in a session of its own. Four players and two drains made 12 viewings, and a median wait of 0, so faults made the night look better.
A viewing that ran on into a new event did the same there.

**Mend.** A session whose first viewing goes on from another takes that one's place, with its wait so far. One whose start-up was not counted in this event joins the waits only when it stalls.

**Test.** `TestAViewingThatGoesOnAddsNoWaitOfZero`.
