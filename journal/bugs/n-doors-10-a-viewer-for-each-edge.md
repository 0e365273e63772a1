# N-doors-10. One ticket was a viewer for each edge

**Found by** an independent test of the doors, and a check of the report (T33-3). Three players of one subject had three grants on one link. Three drains made three fans into nine.

**Cause.** An edge with no key vouches for a player, and each voucher made a guest.

**Mend.** On a shared link, a ticket that its key or signer has marked as a stock player's stays one viewer. Any other has one guest for all edges. Addresses after a redirect are 87 bytes longer, and a compromised edge can pose as a stock player that it has served. Making every guest its holder was rejected, since that would open phones to it too. Links with their own addresses keep their guests.

`TestOneSubjectIsOneViewerOfASharedLinkWhereverItsPlayersStart`, `TestAnEdgeCanVouchForAStockPlayerAsItselfButNotForAPhone`

**Open.** A holder can leave the mark out, and so have two shares. Not redirecting such tickets closed that (2932ca8b), and was undone: a test of upgrades (T40-4) showed that v0.5.2's `--for` tickets then got no picture. `TestAHolderThatMakesItsOwnProofsHasOneShareOfALink`
