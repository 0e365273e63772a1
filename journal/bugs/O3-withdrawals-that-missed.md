# O3: a withdrawal missed angles and takes that its origin did not know

Found by testers.

**Angles.** An origin that never had a replay cannot name its angles, so edges served them from their caches. An edge now removes them with their lead.

**Takes.** A camera's withdrawal listed the takes that one origin knew, and a second one changed nothing. It now also makes a cutoff, which covers every take that began
before it. The cutoff is a withdrawn take whose number is the time, so it is saved, signed and passed on by edges with no new message. It relies on the origins' wall clocks:
a take that began on a fast clock, just before the withdrawal, can escape.

**Tests.** `TestTheAnglesOfAWithdrawnReplayGoThoughNoOriginNamesThem`, `TestEachWithdrawalOfACameraCoversTheTakesThatAreNotKnownYet`,
`TestALinkPassesOnACamerasWithdrawalForATakeThatItsOriginNeverKnew`.
