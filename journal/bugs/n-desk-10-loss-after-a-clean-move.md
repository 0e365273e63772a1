# N-desk-10: a clean move of etcd said that drains may have been lost

An independent test of the move noted it. The links knew of a plan that the new store lacked, which counts as a loss.

**Fix.** It does not if the plan is of the old store's epochs, and this controller has seen every controller's copy arrive.

**Test.** `TestACleanMoveReportsNoLoss`.
