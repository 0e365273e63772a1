# N-link-17: after a short stop, controllers waited for an edge that had died before it

**Found by** a full-size match night, which had no plan from 122.2 to 124.4 s, on a machine that stood still for 0.9 s. That evening kills an edge at 121.7 s, and pauses the leader at 123 s. Its records were not kept, so the cause is inferred from those times and shown in virtual time.

**Cause.** [The wait for edges that dial again](n-link-12-short-stop-drops-edges.md) took in any that had spoken within 0.65 s of the stop, even if its connection had closed. It then lasted its whole 1.1 s. An edge that died earlier was never waited for.

**Fix.** An edge is not waited for if its connection had closed before the last batch that came before the stop. One that dies later than that, or hangs, still costs the wait: it looks like one that the stop has cut off.

**Test.** `TestAnEdgeThatDiedBeforeAShortStopHoldsUpNoPlan`
