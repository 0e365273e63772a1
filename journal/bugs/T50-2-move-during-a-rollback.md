# T50-2: a move during a rollback brought an undone drain back

Independent tests of [the move](T44-3-move-to-a-used-store.md) found four faults with one cause.

- T50-1: a disk from the eve of a move repeated it, and emptied records that were first written since.
- T50-2: a store that an earlier release had moved to looked like another venue's. Both sides' records were kept, so the drain returned.
- T50-3: a trial venue's note of a move passed for this one's.
- T54-2: a controller missed a move, and then led once on the old store. Its epoch was the newest, so its old copy replaced every record.

**Cause.** Which side was current was inferred from epochs, and the other side's records were then overwritten.

**Fix.** A store draws a name for its history, which moves with the records. Within one history the higher version stands, and nothing is emptied or renumbered. A store of another history that has anything of its own is refused, with the steps that keep either side.

**Cost.** Such a move needs an operator, and the controllers do not plan until then. To empty an embedded store raises the alert of lost plans once.

Changes on both sides of a forced move are now [joined by their dates](T58-1-copies-of-two-histories.md), where the rest of T54-2 is.

**Tests.** `TestAMoveDuringARollbackBringsNoUndoneDrainBack`, `TestACopyFromBeforeAMoveEmptiesNoStore`, `TestAnotherVenuesMoveDoesNotPassForThisOnes`, `TestAMoveToAUsedStoreIsRefusedWithStepsThatWork`.
