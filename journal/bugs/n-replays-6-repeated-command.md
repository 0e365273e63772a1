# N-replays-6: a repeated command left a withdrawn cut playing

Found by an independent test of the origins. `kestrel replay --seconds` was repeated as its error asked. Fans had two goals, and one outlived the withdrawal. N-twins-1 and T30-3 were the same fault.

**Cause.** Twins were guessed from keys and capture times, and the command had no key.

**Mend.** See [the design](../known-order.md), which has the costs.

`TestARepeatOfAnyKindIsListedOnceAndStaysWithdrawn`, `TestAWithdrawalReachesAFirstTryFromBeforeARestart`, `TestAWithdrawalThatOnlyEdgesKnowReachesATwin`
