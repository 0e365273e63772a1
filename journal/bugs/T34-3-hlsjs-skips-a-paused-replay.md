# T34-3: the library with hls.js left out a minute of a paused replay

Found by an independent test of the clients and connectors. After a pause of 65 s it jumped from 32 s to 99 s.

## Cause

The phone fetched on, and the playlist kept 18 s.

## Fix and cost

The phone rests while 9 s of a replay lie untaken, and goes on when half of that is left. The first mend passed its test and hung in the browser: hls.js takes no part from a playlist whose reload has long been held. So reloads are not held meanwhile.

## Test

`TestAReplayWaitsForAPlayerThatIsPaused`
