# N-players-13: a stock player waits at an edge that hangs

Found in [the trials of stock players](../players-stock.md). It is [a stated limit](../../docs/players.md#stock-hls). With its edge stopped by a signal, ffmpeg stood for all of the 12 s that it was watched.

**Cause.** The edge's kernel keeps the connection open and accepts new ones. A player that ignores steering knows no other address, and no other edge can send it anything. Only the player's own time-out, or the end of the process, frees it. The unit's watchdog ends a process that has hung for 10 s, but not a hung machine.

Nothing was built, since no running node has a way to reach that player. The gateway leaves a hung edge by itself.

`TestAGatewaysPlayerLeavesAnEdgeThatHangs`
