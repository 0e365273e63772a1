# N-link-12: after a stop of 1 to 1.5 s, the leader planned without the edges that were dialling again

**Found by** `TestForgedReportsTakeNoGrants`, which failed now and then on busy machines. Their output was lost. Stopping the controller or the edges for 1.1 to 1.35 s, every 2 to 3 s, failed it in 14 runs of 24. Stops of 0.5, 0.9 and 2 s failed none of 36.

**Cause.** A connection ends after 1.5 s without a word from its own edge. The controller waited for new connections only after 1.5 s without a word from any edge.
Between the two it waited 0.1 s, and then planned with whichever edge had spoken last. The others' fans lost their grants for a slot or two.

**Fix.** After a short silence it waits for each edge that it had been hearing, and for that edge's reports, for 1.1 s at most. The same stops then failed 1 run of 24.

**Cost.** An edge that dies during such a stop holds up one plan by a second.

**Tests.** `TestAControllerWaitsForTheEdgesThatAShortStopHasCutOff`, `TestAnEdgeThatDiesInAShortStopHoldsUpPlansOnlyOnce`
