# N-replays-2: a withdrawal is undone if every node that knew it is down or wiped

Found by an audit of the code and the journal. **Mended in v0.6.0** by [the origins' log](../origin-log.md), which also says why the reasoning below was wrong. What follows is how it stood before.

An origin that missed it has the same disk as if there had been none. So it can only offer every replay or none while its peer is down, and none would end replays with one server.

Offering no saved replay until every peer is heard was built, in the commit "catalog: try offering no saved replay until every peer is heard", and reverted. Eight tests failed, since confirmed replays did not play on an origin that had restarted beside a dead peer. The marked test failed too: edges were still told of the replay, as expired.

**Why no mend exists.** Take an evening with a withdrawal, after which every node that heard of it is down or wiped, and one on which those nodes failed just before it. The nodes that run hold the same bytes on both. On the second the replay is confirmed, and must play with one origin left. So it plays on the first.
A restore is the same case: the backup is older than the withdrawal, so it cannot tell of it. Any origin or edge that still has its disk passes the withdrawal on, and it then holds.
Only waiting for more nodes before confirming a withdrawal would narrow this, and no number of them outlasts the loss of all.

Keeping withdrawals at the controllers too was not built. Where they share the edges' servers, those that knew would be down with them.

`TestAnOriginThatMayHaveMissedAWithdrawalOffersNothing`
