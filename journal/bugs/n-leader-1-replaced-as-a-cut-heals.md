# N-leader-1: a healthy leader was replaced when a cut healed

An independent test of places on a full link showed it. The change of leader cost watchers their places.

**Cause.** The returning edge had no plan, and a standby heard it before the leader's next plan had counted it.

**Fix.** A standby that has itself only just heard more edges gives the leader 1.5 s. An edge that can reach only that standby waits so much longer for plans.

**Test.** `TestTheEndOfACutReplacesOnlyALeaderThatStillMissesTheEdge`.
