# N-desk-14: a controller that is cut off takes a session that has ended since

**Found by** [a reading of the manual](../contradictions.md). It is open.

**Why no rule of that controller's can mend it.** Take two evenings. In one, the other two controllers are dead, and the desk cuts a play through the third, which [must work](n-desk-9-pass-with-no-majority.md). In the other they are cut off from it, and have confirmed a sign-out.
The third gets the same messages in both, and so gives the same answer.

**What else was weighed.**

- Sessions that lapse without a majority mend the second evening, and lock the desk out in the first, when a play has seconds left.
- A sign-out that is confirmed only once every controller has it would fail whenever one is down. The cut-off one would take the session all the same.

It takes a copy of the cookie or the pass, and ends when that controller has a majority again, or restarts.

**Test.** `TestAControllerThatIsCutOffTakesNoSessionThatHasEndedSince`, which is marked.
