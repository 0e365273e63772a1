# N-doors-3. An edge took a damaged or unread file at its word

**Found by** an independent test of the disks. One flipped bit let a revoked ticket play, or had every later list ignored. By reading, a read error emptied any of five files, which was then overwritten.

**Cause.** No checksum, and `os.ReadFile` with its error dropped.

**Mend.** Package `edge/saved` reads each file until that works, and writes none before. The two unsigned files end in a checksum. With the revocations unknown and no controller, the edge admits nobody. With the withdrawals unread and an origin away, it hides replays. Damaged withdrawals, plans and statements fail their signatures, and are done without, since other nodes have them.
A file of v0.5.2 has no checksum. It was first given version 0, and a test of upgrades (T37-3) showed a waiting controller's older list replacing it. It now yields only to the same version or a later one, unless its own is in the future.

`TestNoFlippedBitChangesWhoIsRevoked`, `TestNoFlippedBitChangesASavedKey`, `TestAnEdgeThatCannotReadItsRevocationsAdmitsNobodyUntilItKnowsThem`, `TestALinkWhoseWithdrawalsAreUnreadOffersOnlyCamerasWhileAnOriginIsAway`
