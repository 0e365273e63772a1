# A link that changed worker was granted nothing

Found by a tester, on real processes: after one edge was killed, a link that moved offered 0 kbit/s for good.

A guest link is made on any worker, and is dealt to another once the edge becomes its sender. `Worker.Give` left it the first worker's
governor. If that worker then had no links, its limit was 0. The simulator has one worker for each edge, so it could not see this.

`Give` now hands over the governor too. The test is `TestALinkThatChangesWorkerOffersItsWholeWire`.
