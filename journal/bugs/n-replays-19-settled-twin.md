# N-replays-19: a withdrawal that only edges know misses a settled twin

Found by the origins' simulation, in season 1042 and in no other of 350 from seed 1000. **Open.**

An origin lost its disk, and made a settled cut again while it was cut off. That take was withdrawn, and the disk was lost once more. Edges pass on only its name, and a settled replay is never held.
A repeat with no `to` needs only the first loss, since its key does not prove one play. The seasons leave that case out.

Holding settled replays too would let a backup's withdrawal hide tonight's replay of the same name. Next: sign the key with a withdrawal, so that edges pass it on. That was not tried.

`TestBugAWithdrawalThatOnlyEdgesKnowReachesASettledTwin`
