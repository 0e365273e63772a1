# T50-2: a move during a rollback brings an undone drain back

An independent test of [the move](T44-3-move-to-a-used-store.md) found it. A store that an earlier release has moved to has no note of that, and so looks like another venue's, whose records must not overrule the copies. Both are kept, so the drain returns.

It also found two losses, which are mended.

- T50-1: a disk from the eve of a move repeated it, and emptied records that were first written since. The note now has the versions that it may empty. `TestBugACopyFromBeforeAMoveEmptiesNoStore`
- T50-3: a trial venue's note passed for this one's. The note now names its venue. `TestBugAnotherVenuesMoveDoesNotPassForThisOnes`
