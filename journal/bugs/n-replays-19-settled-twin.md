# N-replays-19: a withdrawal that only edges knew missed a settled twin

Found by the origins' simulation, in season 1042. An origin lost its disk, and made a settled cut again while it was cut off. That take was withdrawn, and the disk was lost once more.

**Cause.** Edges pass on only a withdrawal's name. Holding settled replays by that would let a backup's withdrawal hide tonight's replay of the same name.

**Mend.** Withdrawing an unsettled cut also makes a cutoff that is named after its key. Edges of any release keep that and pass it on. It deletes a cut with the same exact key, and holds one that a caller's key made within 5 minutes.

**Cost.** One more small file for such a withdrawal. A command that runs up to now has no such key, so a settled first run stays listed, as a replay of its own.

`TestAWithdrawalThatOnlyEdgesKnowReachesASettledTwin`
