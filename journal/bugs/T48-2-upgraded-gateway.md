# T48-2: a gateway's numbers go back at the upgrade

Found by an independent test of N-app-3's mend. An ffmpeg that was paused across the restart got no more pictures.

## Cause

v0.5.2 numbered by Unix time, which is far above any seq.

## Fix and cost

`kestrel camera` counts its seqs by the clock from 2026, so the gateway adds the segments from 1970 until then to the media sequence number. The numbers then fall short by the venue's delay, which a player waits out, and a rollback takes them a little forward.

Another maker's encoder that counts from 0 still needs the player opened anew. An offset above every old number would cover that, but would take every feed's numbers back at a rollback.

## Test

`TestAnUpgradedGatewaysNumbersGoOn`. An ffmpeg that was paused across a real upgrade from v0.5.2 played on, and without the mend got no picture.
