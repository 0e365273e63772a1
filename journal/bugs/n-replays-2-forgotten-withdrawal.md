# N-replays-2: a withdrawal is undone if every node that knew it is down or wiped

Found by an audit of the code and the journal. **Open.** An origin that missed it has the same disk as if there had been none. So it can only offer every replay or none while its peer is down, and none would end replays with one server.

Offering no saved replay until every peer is heard was built, in the commit "catalog: try offering no saved replay until every peer is heard", and reverted. Eight tests failed, since confirmed replays did not play on an origin that had restarted beside a dead peer. The marked test failed too: edges were still told of the replay, as expired.

Keeping withdrawals at the controllers too was not built. Where they share the edges' servers, those that knew would be down with them.

`TestBugAnOriginThatMayHaveMissedAWithdrawalOffersNothing`
