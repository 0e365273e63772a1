# N-players-4: a draining link sends stock players to a neighbour that is down

## How it showed

By reading. A link is drained while the next in the venue file is down. A player that ignores Content Steering waits until one of the two is back, though the other neighbour could serve it.
A draining link that has lost its controllers could still send it the lowest rung, and redirects it too.

## Cause

A link did not know which links are up. Only the controller does, and a link's table did not say.

## Fix

A link's table lists those of its two neighbours that are up, and neither draining nor set aside. The link redirects only to one of those, and only while its plan is fresh. Otherwise it serves the player
as it did before there were redirects. Steering is unchanged: it gives a player all three links, and the player passes over one that fails.

Trying the neighbours in turn would have a player begin one segment on two links, which [it must not continue](d9-link-joins-two-contents.md#a-player-that-comes-back), and ffmpeg does not ask twice.

## Cost

A few bytes in each table, as part of protocol 9. Players are still sent to a neighbour that has died until the controller notices, or that the controller reaches and they do not.
A low-latency player loses the rest of a segment if the choice of neighbour changes in the middle of it. A link that stops while it has no plan sends nobody on.

## Tests

`TestADrainingLinkDoesNotSendAPlayerOnlyToANeighbourThatIsDown`, `TestADrainingLinkSendsAPlayerToTheNeighbourThatIsUpOrServesIt`, `TestALinkKnowsItsSparesForAsLongAsItsPlanIsFresh` and,
with a real controller, `TestALinkIsToldWhichNeighboursAreUpAndNotDraining`.
