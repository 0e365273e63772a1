# T47-3: a camera's outage gave stock players' places away

Found by an independent test. On an overfull link a camera was off for 8 s, and all 12 stock players lost their places to phones that waited, for good.

**Cause.** The link reports for a player only for 3 s after a request for video, and there was none to ask for.

**Fix.** It goes on while the player's camera is off, and it reloads its playlist. At first it needed no such sign, and an independent test (T51-1) had closed players keep fans off an idle link for a minute.

**Cost.** A player that is closed during an outage keeps its place for 10 s, and not 3.

**Test.** `TestAPlayerKeepsItsPlaceWhileItsCameraIsOff`.
