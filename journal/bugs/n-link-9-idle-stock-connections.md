# N-link-9: stock players' idle connections kept half a link unused after a handover

Found by an independent record of clients under load. After one drain, phones stalled for 4.7 s of every 14.

**Cause.** A guest borrows the lowest rung for each path that names a feed. A stock player's path names that of its last download for as long as its connection is open, also when every request is redirected. The sender left all of that unused.

**Fix.** A stock player's path counts only while it is owed a piece, or for 2.5 s after it last asked. Passes and places go by the same rule.

**Cost.** None known.

**Test.** `TestAGuestBorrowsNothingForAConnectionThatNoLongerDownloads`.
