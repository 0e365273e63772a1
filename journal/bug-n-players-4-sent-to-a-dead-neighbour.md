# N-players-4: a draining link sends stock players to a neighbour that is down

**This is open.**

## How it showed

By reading. A link is drained while the next in the venue file is down. A player that ignores Content Steering waits until one of the two is back, though the other neighbour could serve it.
A draining link that has lost its controllers could still send it the lowest rung, and redirects it too.

## Cause

A link does not know which links are up. Only the controller does, and a link's table does not say.

## What was tried

Nothing was built. Trying the neighbours in turn would have a player begin one segment on two links, which is [what is left of D9](bug-d9-link-joins-two-contents.md#a-player-that-comes-back), and ffmpeg
does not ask twice. The mend is for the table to name a neighbour that is up and not draining, or none.

## Cost

None.

## Tests

`TestBugADrainingLinkDoesNotSendAPlayerOnlyToANeighbourThatIsDown` is marked as expected to fail.
