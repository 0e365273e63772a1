# H14: the gateway's numbers went back after a pause, and it found no feed by its full name

## How it showed

A player that had paused for 18 s got no more video, since it waited for numbers that it had not passed. A replay that was confirmed by its full name was answered with 404.

## Cause

The gateway stops watching after 15 s with no request, and each viewing numbered its segments from 0. And it compared a name only with the one that the list gave.

## Fix

Each viewing's numbers and time stamps go on from those of the one before, whose segments are kept until then. A feed and its angles are found by either name.

## Cost

The gateway keeps up to eight segments while nobody watches. A replay that is asked for again after 15 s starts again, under new numbers.

## Tests

`TestTheGatewaysNumbersGoOnAfterItsPlayerHasBeenAway` and `TestTheGatewayFindsAFeedByItsFullName`. On real nodes, `TestAGatewaysPlayerGoesOnAfterAPause` and `TestTheGatewayPlaysAReplayByItsFullName`.

## Attacked

An independent review saw the test of the numbers fail with the mend taken out. The gateway cannot tell a paused player from a new one, so a replay that is
paused for over 15 s is played again from its start.
