# An edge that stopped hung up on connections that it had just accepted

Found by `TestStockPlayersPlayThroughAStoppedAndAKilledEdge`, once: ffmpeg ended for good, for want of an init segment, as the edge with its playlist was stopped.
Go's `Shutdown` answers no request that it reads after it has begun. That this was ffmpeg's case is inferred from the times.

The first mend closed the listener and waited 0.1 s, which still reset connections in the kernel's queue. The edge now closes it once that queue is empty, and waits up to 1 s until every connection has brought a request.

A connection whose TCP handshake is under way at that instant was still reset. Dropping new SYNs by a socket filter closed that gap (2932ca8b), and was taken out: a player that dialled meanwhile waited 1 s to be refused, and ffmpeg stood for 1.2 s.

The edge now first binds its listener to an interface that does not exist. The kernel then refuses new dials at once, and finishes the handshakes that have begun. The edge gives those 0.1 s, by which a stop is longer.
One that takes over that, as after a lost packet, is still reset. So is any on a kernel before 5.7, where the call needs a capability that an edge lacks.

`TestAnEdgeThatStopsFinishesAHandshakeAndRefusesNewOnes`, `TestAnEdgeThatStopsAnswersAConnectionThatItHasAccepted`, `TestAnEdgeThatStopsAnswersAConnectionInTheKernelsQueue`
