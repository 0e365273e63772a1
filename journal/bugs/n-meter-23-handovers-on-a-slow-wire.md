# N-meter-23: handovers misled the meter of a slow wire

**Partly open.** Found by tracing a stall of 0.3 s in `TestFullLinksChangeHandsWithinOneBudgetAndWithNoStall`, when other mends drew it anew. Its links change hands every 4 s, and one carries half of its rate.

**Cause.** A sender counts what it leaves to other edges as delivered, though they may send less. Around a handover it so measured 14 to 15 Mbit/s on a wire of 12. A queue of 0.1 to 0.2 s then stood for seconds, and a phone's dials for the next move timed out in it.

**Fix.** On a slow wire those bytes count only up to the estimate, so they cannot raise it.

**Cost.** Beside other edges' phones, a healed wire shows only by the sender's own bytes, or by being left alone.

**What is left.** That evening failed on 4 networks of 18, and now on 2. In both, a measurement during a move showed 5 Mbit/s, and a trial convicted the wire of that. The next sender saw a burst of twice as much, tripled it, and booked twice what the wire carries for about 3 s. Nothing was tried.

**Tests.** `TestWhatOtherEdgesWereLentRaisesNoEstimate`. `TestNoHandoverMisleadsTheMeterOfASlowWire` is expected to fail.
