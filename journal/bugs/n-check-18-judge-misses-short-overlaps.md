# N-check-18: the judge passed a link that was booked twice for a second

Found by an independent audit of the tests, which planted two slots in which two edges each held 900 of 950 kbit/s.

**Cause.** A slot's record gave only the most that was granted in it. So as not to blame an orderly handover, the judge took the least of three neighbouring slots.

**Fix.** The ledger notes when in each slot its grants began and ended, and the record has that as `before_grants_ms` and `after_grants_ms`. The judge adds up what was in force at the same moment. A record without those fields counts for its whole slot.
It still allows 0.1 s between two machines' clocks. The simulation's own check is exact, and always was.

**Cost.** None. Records of earlier releases that have a handover can now fail.

**Tests.** `TestALinkThatIsBookedTwiceForASlotOrLessIsCaught`, `TestASlotTellsWhenItsGrantsWereInForce`.
