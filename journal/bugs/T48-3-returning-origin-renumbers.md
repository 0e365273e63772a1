# T48-3: an origin that returned alone with an old or empty disk took HLS numbers back

Found by an independent test of the mend of [T29-2](T29-2-edges-number-differently.md), which caused it.

**Cause.** It shifted takes by its own record, though the edges held a later one.

**Mend.** Origins sign a take's numbering. An edge gives that back when it connects, with the statement of how far the take has got.

**Cost.** One more kind of message, and a signature in a shifted take's description.

**T50-4.** An origin took that word only in its first 30 s, or a stolen edge could have a feed shifted again and again. A later tester kept the edges away for 36 s.
But only a take that goes on gives such an edge new words, and the origin knows those takes. So a late word now counts if its take is unknown, or its numbering is later. It is merged with what the origin has numbered meanwhile, and no figure falls.

`TestALateEdgesNumbersCountOnceAndTakeNoneBack`, `TestAnOriginWithAnEmptyDiskTakesTheNumbersFromALateEdge`, `TestEdgesGiveTheNumbersBackToAnOriginWithAnEmptyDisk`
