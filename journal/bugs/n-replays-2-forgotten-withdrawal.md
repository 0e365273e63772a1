# N-replays-2: a withdrawal is undone if every node that knew it is down or wiped

Found by an audit of the code and the journal. **Open.** An origin that missed it has the same disk as if there had been none. So it can only offer every replay or none while its peer is down, and none would end replays with one server. Keeping withdrawals at the controllers too would narrow it. That was not tried.

`TestBugAnOriginThatMayHaveMissedAWithdrawalOffersNothing`
