# T48-2: a gateway's numbers go back at the upgrade

Found by an independent test of N-app-3's mend. An ffmpeg that was paused across the restart got no more pictures.

## Cause

v0.5.2 numbered by Unix time, which is far above any seq.

## Fix and cost

It happens once, and the changelog says to open the player anew. An offset would exist only for that moment, and would still be a few segments short.

## Test

None.
