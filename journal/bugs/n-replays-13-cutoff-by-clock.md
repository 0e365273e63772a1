# N-replays-13: a camera's withdrawal went by wall clocks

Found by an audit of the code and the journal, and an independent test of the origins. A take from a fast clock escaped it, and an encoder that kept its stamp never returned.

**Cause.** A cutoff compared the stamps that order encoders.

**Mend.** A take records the newest cutoff that was known when it began, and its encoder echoes that. One that echoes only its stamp is still judged by it, at an origin that does not know the take. Two withdrawals on either side of a partition, closer than the clocks differ, are still ordered by those clocks.

`TestBugACamerasWithdrawalCoversATakeFromAFastClock`, `TestBugAnEncoderKeepsItsPlaceThroughAWithdrawal`, `TestBugANewTakeMayBringTheStampOfAWithdrawnOne`
