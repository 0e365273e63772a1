# N-desk-12: a controller that had just woken called a healthy one unwell

`TestBothPagesTellTheTruthInAFault` failed so once. It keeps no logs of the nodes, and 44 more wakings did not repeat it, so the cause is not traced. By reading there are two, and both are mended.

- The other did not answer the first round. A controller that alone hears no link now says that it does not know.
- The other answered during an election of the store, which a waking replica can cause. A quick round with new trouble is now repeated after 250 ms, which shows a death that much later.

**Tests.** `TestAControllerThatAloneHearsNoLinkBlamesNoOther`, `TestAMomentsTroubleMakesNoControllerUnwell`.

**Since the mend.** 30 kills and 30 pauses of one controller on four full cores, with the status read about 20 times a second, blamed no other. That confirms neither cause. The test now prints each node's state and the controllers' logs when it fails.
