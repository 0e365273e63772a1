# An edge that stopped hung up on connections that it had just accepted

Found by `TestStockPlayersPlayThroughAStoppedAndAKilledEdge`, once: ffmpeg ended for good, for want of an init segment, as the edge with its playlist was stopped.
Go's `Shutdown` answers no request that it reads after it has begun. That this was ffmpeg's case is inferred from the times.

The first mend closed the listener and waited 0.1 s, which still reset connections in the kernel's queue. The edge now drops new SYNs by a socket filter, and waits until every connection that has begun has brought a request.
A stop takes up to 1 s longer, and whoever dials meanwhile waits 1 s to be refused.

`TestBugAnEdgeThatStopsAnswersAConnectionThatItHasAccepted`, `TestBugAnEdgeThatStopsAnswersAConnectionInTheKernelsQueue`
