# N-replays-13: a camera's withdrawal went by wall clocks

Found by an audit of the code and the journal, and an independent test of the origins. A take from a fast clock escaped it, and an encoder that kept its stamp never returned.

The mend below left two cases to the clocks. In v0.6.0 [a count of cutoffs](../origin-log.md#cameras) replaced it.

**Cause.** A cutoff compared the stamps that order encoders.

**Mend.** A take records the newest cutoff that was known when it began, and its encoder echoes that. Two withdrawals on either side of a partition, closer than the clocks differ, are still ordered by those clocks.

**An encoder that echoes only its stamp** is judged by that, once no origin remembers the take's beginning. The independent test was of such a take, and still failed. A cutoff is now numbered 30 s ahead of the clock, and a take that begins in knowledge of it is stamped above it. That is a margin and not an order: a clock that is faster still lets such a take escape.

An origin could instead note the cutoffs that it knows when such a take is declared again. That was not built. One that had missed the withdrawal would then condemn the camera's next take when it heard of it, and delete a good window with good clocks.

**Cost.** Such a take that begins within 30 s after a withdrawal, at an origin that has missed it, is withdrawn too, as any other encoder's is. An older test had one survive, and now begins it at an origin that knows. For those 30 s, only the origins' memory orders two new encoders.

`TestACamerasWithdrawalCoversATakeFromAFastClock`, `TestACamerasWithdrawalCoversAFastClocksTakeThatHasOnlyItsStamp`, `TestAnEncoderKeepsItsPlaceThroughAWithdrawal`, `TestANewTakeMayBringTheStampOfAWithdrawnOne`
