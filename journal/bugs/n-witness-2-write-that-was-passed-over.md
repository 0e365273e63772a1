# N-witness-2: a write was confirmed though the store never had it

**Found by** `TestWhateverTheWitnessesForgetARecordIsAsSafeAsTheStore`, once [dates](T58-1-copies-of-two-histories.md) had changed its rounds. The code before them failed 5 seeds of 20,000 too. It takes two witnesses that forget while a write is under way.

**Cause.** A writer whose value the witnesses had chosen, and who found the store at a higher version, took it that a read had finished its write. But another value could have had that version.

**Fix.** A record has a digest of the one before it. Only that confirms a write which has been followed. All 20,000 seeds now pass.

**Cost.** A drain that two others follow before it is answered gets 503, and not 204. So does one that an earlier release follows. A revocation is tried again.

**Test.** `TestAWriteThatTheStoreHasPassedOverIsNotConfirmed`
