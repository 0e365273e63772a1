# T52-2: in a partition's first seconds, a withdrawal by full name got 404

Found by an independent tester's record of clients. The replay, which the other side had just confirmed, stayed on fans' screens.

**Cause.** An origin saves the withdrawal of a take that it does not know only while it misses a peer, and takes seconds to notice a silent one.

**Mend.** The caller knows whom it has heard. If only some origins deny the name, it asks again with `?apart`, and they save the withdrawal.

**Cost.** One more call in that case. A mistyped take is then saved as withdrawn, with a doubt, as it is beside a dead origin.

**Test.** `TestAFullNameIsWithdrawnWhileTheCallerMissesAnOrigin`.
