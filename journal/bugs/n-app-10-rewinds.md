# N-app-10, N-app-11: two rewinds that went nowhere

**Found by** [a check of v0.6.0](../check-of-v0.6.0-venue.md).

**N-app-10.** A blackout takes a rewound viewing live. The same `?back=10` then did nothing, since the gateway could not tell it from a reload.
That address now gives a multivariant playlist, which no player reloads, so each request for it is a new rewind. It costs one more request on loopback, and one to an edge for the tracks.
We did not try a redirect, which some players follow again at each reload. `TestAnAppRewindsAgainAfterABlackout`

**N-app-11.** The fan page could be rewound to before its ticket's time. Edges neither send that nor say why, so it said "Loading…".
The page now reads its ticket, as the gateway does, and the scrubber begins at the first segment that is open. It goes by the camera's clock, and not the phone's. The test is "a rewind keeps to the ticket's time".
