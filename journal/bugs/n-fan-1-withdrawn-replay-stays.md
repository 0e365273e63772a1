# N-fan-1: a withdrawn replay stayed on a paused page, and left a playing one with no word

Found by an independent test of the fan page. A scrub then gave "You are offline" for minutes.

## Cause

A paused phone fetches nothing, and so hears of no withdrawal. The list cannot tell one, since a replay of an earlier event leaves it too.

## Fix and cost

The page asks an edge about the replay on its screen once a second while that is not listed, and leaves at a 410. The way in for hls.js left the fans' script, which is 0.8 kB smaller than before.

## Test

`TestThePageLeavesAWithdrawnReplayAndSaysSo`
