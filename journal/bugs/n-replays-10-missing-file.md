# N-replays-10: a replay that had lost a file was not reported

Found by an independent test of the origins. It left the fans' list while both origins were ready.

**Cause.** The disk did not say that it had been whole, so it passed for an abandoned upload. Seqs with no description were passed over.

**Mend.** A description is written once more when its replay is whole, and the daily check reads it too. The simulation then found that an expiry on a full disk passed for a loss, so the store now records a removal, or renames the description, before it deletes seqs. `/readyz` says to withdraw the replay, since deleting one file no longer helps (T36-7).

**Open, T36-3.** This mend caused it, and stays: a loss that nobody is told of is worse than an origin that plays on, unready, until a replay is withdrawn. A backup that runs while a replay expires has the same files as one that has lost them. No order of one pass of `tar` avoids it: descriptions last would do the same to each new cut. A backup in two passes, or by the origin itself, is next.

`TestBugAMissingFileIsReportedUntilItsReplayIsWithdrawn`, `TestBugADescriptionThatVanishesIsWrittenAgain`, `TestBugSeqsThatAFullDiskGivesUpDoNotPassForLost`
