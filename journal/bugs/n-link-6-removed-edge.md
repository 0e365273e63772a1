# N-link-6: an edge that had left the venue file sent on a whole link beside its sender

Found by an independent test of the control plane. After the manual's steps for removing an edge, 17 phones came by its address. Phones got 11.5 Mbit/s over a link of 8.

## Cause

The edge keeps its old venue file and its keys. The controllers sent it no senders, and the other edges no claims. That looked like a venue whose other servers were dead.

Reading found the same kind of fault for a renamed or moved edge. Two processes with one id ended each other's connections in turn, and both were sent the same grants.

## Fix

The nodes that know say so, and an edge that is not counted sends no video (`core/link/dismissal.go`).

- Orders dismiss an edge that the topology lacks, and name every sender, so that it can send phones on.
- With no fresh orders, it is dismissed if most of the edges that it hears refuse its claims. That covers a restart with no controllers.
  At first one refusal was enough, and an independent test had one edge with an old venue file silence an added one (T39-3). An edge that is silenced by refusals still redirects no stock player, and `/readyz` does not give that cause.
- A controller gives an id to one process at a time, told by name and host, and to the next only after the last one's grants have expired (`controller/callers.go`).

The same test then gave 7.1 Mbit/s, and all 17 had grants.

To keep the removed edge as a guest with loans was rejected: the other edges divide the fifth slot by their own venue files, and would not hear it once plans stopped. To have it exit would strand those who come by its address.

## Cost

- An edge that was removed without a drain has 2 s to finish downloads. A stock player's that takes longer is cut off.
- A new edge sends nothing until the controllers have read the new file.
- While there are no plans, a compromised edge can silence another that hears no third. Before, it could cut that one to its part of the fifth slot.

Two processes with the same name on two hosts can still both hold grants for up to 2 s at a change of leader, if the controllers met them in different orders. That is from reading.

**Open (T39-5).** An independent test moved a venue's only edge, and left the old process running. That keeps the id, so newcomers are dark, and the status does not mention the rival.
`reviewRival` should prefer the listed machine as it does the listed name. `TestBugAMovedEdgeDisplacesTheProcessOnItsOldMachine` is expected to fail.

## Tests

`TestBugARemovedEdgeSendsPhonesOnAndNoVideo`, `TestBugARenamedEdgeNeverHoldsGrantsUnderBothNames`.
