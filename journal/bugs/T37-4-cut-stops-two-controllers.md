# T37-4: two controllers that were cut apart did not resume

An independent test found it. With one server and the encoder's machine off, a cut of 15 s between the other two stopped plans until an operator came. v0.5.2 resumed.

**Cause.** Replicas that had been out of touch for over 12 s needed three witnesses, in case one had been restored with its memory.

**Fix.** Each says for how long its process has run since its last commit, by its time since boot. A restored machine has lost that time, or shows a long stop. If their times agree to 4 s, and so do their last plans, they need no witness.
A snapshot, more plans and the restore would have to fit in those 4 s, or in a stop of 12 s, which was already so.

**Test.** `TestReplicasThatHaveOnlyBeenApartNeedNoWitness`.
