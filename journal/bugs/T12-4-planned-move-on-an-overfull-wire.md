# T12-4: a planned move on an overfull wire costs watchers their places

Found by a tester, who drained each edge in turn under 42 fans on a wire with 30 places. In both runs three watchers lost their places, for 14 to 46 s, and 130 to 180 short stalls followed.

Simulated, six moves cost the first 30 fans 351 stalls of over 0.1 s, the longest 9.5 s. With no move there are none.

The cause is not proven. A tester saw the old sender's estimate of the wire dip from 6000 to 5800 kbit/s while the phones were called to the next edge, and the new sender inherit that.
The handshakes, those of the waiting phones too, cross the same full wire. Nothing has been tried.

Test, open: `TestBugAPlannedMoveOnAnOverfullWireCostsNoWatcherAPlace`.
