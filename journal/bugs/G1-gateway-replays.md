# G1: the gateway lost parts of replays, served withdrawn ones, and numbered from 0

Found by a tester. The gateway treated a replay as a camera: it played on in real time, and listed the last eight segments. Played again, 20 s lost their first 4. An init segment that failed cost its segment.

**Mend.** A replay is listed whole, by its full name and seqs, and the viewer seeks to what the player asks for. A viewing that is over hears of no withdrawal, so its segments are served only after a link has confirmed the replay.
A camera's numbers start from the clock.

**Tests.** `TestTheGatewayGivesAllOfAReplayAfterAPauseAndASecondTime`, `TestTheGatewayGivesAllOfAReplayThoughItsInitSegmentsFail`, `TestTheGatewayServesNoWithdrawnReplay`, `TestARestartedGatewaysNumbersGoOn`.
