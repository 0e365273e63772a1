# N-replays-14: the list showed a withdrawn replay, and an origin that lacked an angle

Found by a record of clients' requests, and an independent test of the origins. In a partition, a replay that one origin had withdrawn was listed from the other. During a rollback to v0.5.1 a withdrawal was refused.

**Cause.** The list was the union of what each origin kept, without angles. A settled cut's key was left out of its status.

**Mend.** If the lists differ, the origins are asked what they have removed, which costs a round trip. A replay is saved only with its angles, and the key is always given.

`TestNoListHasAReplayThatAnOriginWhichAnswersHasWithdrawn`, `TestAReplayIsSavedOnlyWhereAllItsAnglesAre`, `TestAReplayAndItsAnglesAreOneSoleCopy`
