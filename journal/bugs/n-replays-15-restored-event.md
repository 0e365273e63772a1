# N-replays-15: after a restore, origins and edges were in different events

Found by an independent test of disks, and one of upkeep. Offer again said yes, and offered nothing. Reports were in no backup.

**Cause.** Edges and controllers kept the newer event, and never told the origins.

**Mend.** Origins sign the event, and edges give it back. Controllers give back that of their report, and the backup has the reports. Drains and revocations are still in no backup.

`TestOriginsThatHaveLostTheEventGetItBackFromAnEdge`, `TestTheReportsAndTheirEventOutlastARestore`
