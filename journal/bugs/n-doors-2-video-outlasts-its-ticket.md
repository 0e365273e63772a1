# N-doors-2. A stock player's video outlasted its ticket

**Found by** an independent test of the clients. An answer went on for up to 3.9 s after an expiry or a revocation.

**Cause.** The ticket was checked only when a request began.

**Mend.** Each request checks its pass every 0.25 s, and closes its connection. That costs a timer for each request.

`TestAStockPlayersAnswerEndsWithItsTicket`
