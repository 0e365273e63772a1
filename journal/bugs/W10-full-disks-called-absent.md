# W10: controllers with full disks were called absent

Found by the review of v0.4.0. Two controllers ran with full disks, and in 3 to 58% of polls the third said "no answer from c1, c2 ...
start them, with empty disks if need be". An operator who obeyed would have wiped a majority.

There were three causes.

1. A start that fails may have swapped the log, so the replica forgets what its disk holds. It read the disk again only after its rest of 1 s,
   and refused every survey until then. It now reads first.
2. The asker took a refusal for silence. Mending only the first cause would have left that for a disk that hangs, a full `/dev/shm`, and the
   moment of reading. A refusal is now passed on with its reason. It still counts for nothing in any majority.
3. The advice was unsafe even about one silent controller. A replica waits only when a missing disk may have the only copy of a plan, as when
   another disk is already empty. Offering an empty disk only for a minority was considered and dropped for that reason. No message, alert or
   page suggests one now.

Tests: `TestNoAdviceEmptiesADiskOrCallsARunningControllerAbsent` (all 625 states of four other replicas),
`TestAReplicaThatCannotWriteItsStoreStillSaysWhatItHolds` and `TestControllersWithFullDisksAreNotCalledAbsent`.
