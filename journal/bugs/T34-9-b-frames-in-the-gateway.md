# T34-9: the gateway stamped B-frames as shown before they were decoded

Found by an independent test of the clients and connectors. ffmpeg complained 270 times in 180 pictures.

## Cause

CMAF has negative offsets, and they were copied into MPEG-TS.

## Fix and cost

Decoding times move back by the largest such offset so far. A stream with none is unchanged.

## Test

`TestNoPictureIsShownBeforeItIsDecoded`
