# T57-4: at a lone edge, killed apps kept their places for 32 s

**Found by** an independent test of [T52-1's mend](T52-1-cut-off-sender-of-an-overfull-link.md), which caused it. With no controllers and the other edge dead, newcomers waited 31 s on an idle link.

**Cause.** A killed app hangs up as a phone that moves does, and the edge held the place of each. But phones move only to an edge that has plans, and look for one as soon as their own has none.

**Fix.** Only those who leave within 10 s of the edge's last plan, or of its start, keep their places. The tester's newcomers then waited 0.2 s.
On 32 simulated cuts, 8 s did as well as 60 s, and 0 s cost the watchers a fifth more.

**Cost.** An app that is killed in those 10 s still keeps its place for 32 s. The edge sees just what it would in a partition, where that place is in use ([the proof](../bytes-beyond-a-partition.md)).
If controllers return beyond a partition later than that, the edge gives away places while its phones move.

**Test.** `TestAnEdgeThatHasLongBeenAloneFreesThePlacesOfKilledAppsAtOnce`
