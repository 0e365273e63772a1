# A relay's store brought withdrawn footage back

An independent test of live cameras found it.

**Cause.** A seq was judged by a provisional date, by which a store seems new. And a new process knew of no withdrawal.

**Mend.** Until a source has kept pace for a segment, its pictures count as up to a minute old. A take's first declaration says how old they may be, and the origins refuse one that may be from before a withdrawal. Pictures that an earlier connection showed are left out too. A camera that connects within a minute of a withdrawal loses about 4 s more. An encoder so starved that it never gains on a store cannot tell that it has one.

`TestARelaysStoreBringsNoWithdrawnFootageBack`, `TestANewEncoderSendsNothingThatMayBeFromBeforeAWithdrawal`, `TestANewConnectionShowsNoPictureAgain`
