# N-replays-10: a replay that had lost a file was not reported

Found by an independent test of the origins. It left the fans' list while both origins were ready.

**Cause.** The disk did not say that it had been whole, so it passed for an abandoned upload. Seqs with no description were passed over.

**Mend.** A description is written once more when its replay is whole, and the daily check reads it too. The simulation then found that an expiry on a full disk passed for a loss, so the store now records a removal, or renames the description, before it deletes seqs. `/readyz` says to withdraw the replay, since deleting one file no longer helps (T36-7).

This mend caused [T36-3](T36-3-expiry-during-a-backup.md).

`TestAMissingFileIsReportedUntilItsReplayIsWithdrawn`, `TestADescriptionThatVanishesIsWrittenAgain`, `TestSeqsThatAFullDiskGivesUpDoNotPassForLost`
