# T54-5: a controller that returned after a restore overwrote what had been confirmed since

An independent test lost an outside etcd and two servers, restored them, and then started the third with its own disk. A later drain and revocation were gone, though the venue had witnesses.

**Cause.** The new store counted versions from 1. Histories were compared only in [a move](T50-2-move-during-a-rollback.md), and this store had the same name.

**Fix.** They are compared whenever a copy is given. A store that has nothing of its own takes it. Otherwise that controller alone waits, and says what to do. Under the same name it now [joins its copy](T58-1-copies-of-two-histories.md) instead.

**Test.** `TestACopyFromBeforeALossOverwritesNothingThatWasConfirmedSince`
