# N-replays-11: older replays pushed the newest out of the fans' list

Found by an independent test of the origins. The newest of 31 was listed last.

**Cause.** A returning origin's replays had their stamps raised, to protect them from expiry, and lists go by stamps.

**Mend.** [Lineages](../known-order.md) protect them, and no stamp is raised.

`TestAReturningOriginsOlderReplaysAreListedAsOlder`
