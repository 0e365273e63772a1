# T34-7: the Go client forgot its place once paused

Found by an independent test of the clients and connectors. A scrub or a second pause began the replay again.

## Cause

A pause replaced the viewing from which the place was read.

## Fix and cost

The viewer keeps the cue until the next tap.

## Test

`TestAPausedViewerKeepsItsPlace`
