# An edge that stopped hung up on connections that it had just accepted

Found by `TestStockPlayersPlayThroughAStoppedAndAKilledEdge`, once: ffmpeg ended for good, for want of an init segment, as the edge with its playlist was stopped.
Go's `Shutdown` answers no request that it reads after it has begun. The edge now closes its listener first, and waits 0.1 s. That this was ffmpeg's case is inferred from the times, and a connection that is still in the kernel's queue is still reset.

`TestBugAnEdgeThatStopsAnswersAConnectionThatItHasAccepted`
