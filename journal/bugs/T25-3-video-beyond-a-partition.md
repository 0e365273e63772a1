# T25-3, T25-4: one partition stalled fans who could reach an edge with video

Found by a tester. With server 0 and the encoder on one side, the other two servers had the plans and no video, and every fan stayed with them. With no plans, the fans of a server that was cut off stayed there too.

## Cause

Each of those edges still heard the origin on its own side, so it was not deaf. No server there can tell a partition from cameras that have stopped. Only phones reach both sides, and none ever asked.

## Options

| | |
|---|---|
| The leader moves the links | It does not hear the edge that has video, and there may be no leader. Not built. |
| A phone asks other edges whenever its camera stops | Each encoder's restart would cost 9,000 phones two handshakes each, and a slow path looks the same. Nor would a phone know that the sender which it is about to follow has no video. Not built. |
| **The edge says when a camera has stopped and it also misses an origin** | Chosen. An edge that hears every origin has all the video there is, so without a fault no byte changes and nobody dials. |

The phone's rules are in `phone/paths/scout.go`, and the edge's in `link/supply.go`. An edge that hears no origin at all is left by the older rules, and speaks only if it has plans and misses an edge.

The edge beyond the partition cannot ask for a loan. But each phone that has gone there keeps a standby at the sender, which counts those and makes the claim on its behalf.
With replays filling the rest of a link, both edges together sent 1.44 of it in 2 s without that, and 0.93 and 0.96 with it. Hostile phones need keep no standby, so N-link-1 stands.
On an overfull link that was not enough, and [passes](T31-1-passes.md) took its place.

## Results

On real processes, with 30 fans and a partition of 20 s:

| The longest stall | Before | After |
|---|---|---|
| Only the cut-off server has video | 17 s | 2.1 and 2.5 s |
| No controller, and the cut-off server has none | 18 s | 0.9 and 1.9 s |

Three of the tester's own cases, with 60 fans and real cameras, had 7 to 15 waits of over 1 s as the partition began, the longest 2.1 s, and none later.
They and a fourth were first run two at a time on two busy cores. Fans found the video then too, but waited up to 8.6 s for it, and up to 3.7 s later on. Those waits were not traced.

## Wrong guesses

- A second path began its wait with the first, though it could not yet ask. When the camera returned at one edge a moment before the other, it dialled at once, as the whole hall would have.
- A handover between two edges that were both cut off began the wait again, which cost 0.8 s more.

## Cost

The port added about 600 bytes to the fan page's script. They were saved by shortening more names of properties.

While an origin is dead, a camera that stops does make its fans ask: over one path, at most twelve dials in two minutes, and ever fewer.
A camera that returns beyond a partition is found only by the next of those rounds, which can take as long again as it was away. A tap starts them afresh.

## Open

- Stock players do not move.
- A full hall's move to one edge was not measured. Servers are sized for the loss of one in three, so that edge may turn fans away.
