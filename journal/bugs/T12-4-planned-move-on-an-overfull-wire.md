# T12-4: a planned move on an overfull wire costs watchers their places

Found by a tester, who drained each edge in turn under 42 fans on a wire with 30 places. In both runs three watchers lost their places, for 14 to 46 s, and 130 to 180 short stalls followed.

Simulated, six moves cost the first 30 fans 351 stalls of over 0.1 s, the longest 9.5 s. With no move there are none.

There were three causes.

- **The wire did not carry its 30 places.** With no move, the fans had 2,082 stalls of under 0.1 s, 33 s in all, which the test did not count. A link's offer leaves out the headers of pieces, which at 200 kbit/s are about 3%.
  So no buffer held anything, and any lost moment was a stall. A sixteenth of a link that can move is now given to no newcomer. Promise 5 allows no more.
- **The sender left no room for the next edge's handshakes**, a fifth of this wire for 0.75 s. It took the queue for a slow wire or for slow paths, and the plan took places away. It now leaves 4 KiB for each phone that it calls.
- **A phone that came late to the new sender was taken for gone.** [Its place is now kept](T12-2-guests-on-a-tight-wire.md#with-more-fans-than-places).

| Six moves under 42 fans, on four to six networks. Each row adds to the last | Places | Stalls | The longest, s |
|---|---|---|---|
| Before | 30 | 269 to 351 | 12 |
| A reserve of a twentieth, and phones at guests are planned | 29 | 3 to 24 | 46 |
| Room for the handshakes | 29 | 1 to 5 | 0.1 |
| A reserve of a sixteenth | 28 | 0 | |

With 60 fans, one network of six still has one stall of 0.1 s. The cost is the reserve: where fans wait, 6% fewer watch. Links with an edge of their own have none, and nor have radios, on which this was not tried. The mend was not run on real processes.

The test had taken the first 30 fans for watchers, and now takes the 28 who get places. Its evening and its limit are the same.

Tests: `TestAPlannedMoveOnAnOverfullWireCostsNoWatcherAPlace`, `TestAWireCarriesAllThePlacesThatItGives`.
