# T13-4 to T13-6: places that were not passed on, and revocations that failed each other

All were found by a tester. Nothing confirmed was lost.

| Fault | Cause | Mend |
|---|---|---|
| One date with the zone `+24:00` stopped an edge from passing on any place | Go reads that, and will not write it | The table keeps UTC. `TestNoDateKeepsAnEdgeFromPassingPlacesOn` |
| A stadium's places took 4 to 8 s to reach another edge | It paused for a slot after each full answer | It no longer does. The tester then measured 1.6 to 2.6 s on busy cores, which still misses the second that the manual promised, so it now says three for a stadium. `TestAnEdgeDoesNotPauseBetweenTheAnswersOfOneCatchUp` |
| Of 96 revocations, 32 at a time, 53 failed | All are one record, and each call was a proposer for it | The calls that come during one write share the next. `TestRevocationsThatAreMadeAtOnceAllSucceed` |

We first let revocations only take turns. But the last then waits for every other's write, and the command gives up after 3 s.
