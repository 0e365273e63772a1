# N-doors-5. A returning edge judged tickets on old facts

**Found by** an independent test of the doors. For a second it admitted a removed key's ticket, and gave a good one 401.

**Cause.** It did not wait for its first fetch, and waited only 0.5 s for a controller.

**Mend.** `uplink.Briefing` waits for a majority's lists or for every controller's first try, after a start or a standstill. Meanwhile a ticket is held, and then gets 503. With a majority of controllers hung, that costs 3.6 s.
The first mend kept the port shut until the fetch had ended, which a later test (T37-1) showed to cost every fan 10 s while the URL was silent. Only tickets that rest on the set now wait. They still wait those 10 s: a shorter bound would admit a removed key whenever the URL is slow.

`TestAnEdgeThatStartsHearsASlowControllerBeforeItAdmitsAnybody`, `TestAnEdgeThatStartsJudgesNoTicketBeforeItHasAskedForTheKeys`, `TestASilentKeyServerHoldsUpNoTicketOfKestrelsOwn`
