# N-doors-10. One ticket was a viewer for each edge

**Found by** an independent test of the doors, and a check of the report (T33-3). Three players of one subject had three grants on one link. Three drains made three fans into nine.

**Cause.** An edge with no key vouches for a player, and each voucher made a guest.

**Mend.** On a shared link an edge vouches only for a ticket that its key or signer has marked as a stock player's, and that stays one viewer. Any other is served where it asks. Addresses after a redirect are 87 bytes longer, and a compromised edge can pose as a stock player that it has served. Making every guest its holder was rejected, since that would open phones to it too. Links with their own addresses keep their guests.

`TestBugOneSubjectIsOneViewerOfASharedLinkWhereverItsPlayersStart`, `TestAnEdgeCanVouchForAStockPlayerAsItselfButNotForAPhone`
