# N-doors-11. A flood of tickets took a watcher's place

**Found by** the project's own test, which failed in 13 runs of 20. A fan who had watched for 6 s stalled for 3 to 6 s.

**Cause.** Newcomers filled the link, their handshakes and reports then lowered its offer, and the rotation chose who lost a place.

**Mend.** If a link cannot hold its holders, the solver offers places by tenure, counted up to two minutes. The test then passed 12 of 12. A new leader starts all tenures again. Pacing the tickets was tried first, and failed 6 of 6, with stalls of 18 s.

`TestTheLastToComeLoseTheirPlacesFirst`, `TestAFloodOfTicketsIsBoundedAndPushesNobodyOff`
