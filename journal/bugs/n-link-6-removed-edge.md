# N-link-6: an edge that had left the venue file sent on a whole link beside its sender

Found by an independent test of the control plane. After the manual's steps for removing an edge, 17 phones came by its address. Phones got 11.5 Mbit/s over a link of 8.

## Cause

The edge keeps its old venue file and its keys. The controllers sent it no senders, and the other edges no claims. That looked like a venue whose other servers were dead.

Reading found the same kind of fault for a renamed or moved edge. Two processes with one id ended each other's connections in turn, and both were sent the same grants.

## Fix

The nodes that know say so, and an edge that is not counted sends no video (`core/link/dismissal.go`).

- Orders dismiss an edge that the topology lacks, and name every sender, so that it can send phones on. It keeps them on its disk, for a restart with no controllers.
- If it has had none, it shares the link by claims. An edge that does not list it hears those all the same, and answers with its own. It then has no part of the fifth slot.
  At first a refusal of its claims silenced it. An independent test had one edge with an old venue file silence an added one (T39-3). A vote mended that for three edges, but not for two, since no edge can tell whose file is newer.
- A controller gives an id to one process at a time, told by name and host, and to the next only after the last one's grants have expired (`controller/callers.go`).

The same test then gave 7.1 Mbit/s, and all 17 had grants.

To have a removed edge exit would strand those who come by its address.

## Cost

- An edge that was removed without a drain has 2 s to finish downloads. A stock player's that takes longer is cut off.
- A new edge sends nothing until the controllers have read the new file.

Two processes with the same name on two hosts can still both hold grants for up to 2 s at a change of leader, if the controllers met them in different orders. That is from reading.

## T39-5: a moved edge was dark

An independent test moved a venue's only edge, and left the old process running. That kept the id, so newcomers were dark, and the status was good.
A rival that calls from the listed host now displaces one that does not, and the status warns of any rival. With no other edge, the dismissed process may use the fifth slot, so that not all its fans go dark instead. At first they did (T47-2), since such orders name no sender. `TestTheOldProcessOfAVenuesOnlyEdgeServesAFifthOfTheLink`

## Tests

`TestARemovedEdgeSendsPhonesOnAndNoVideo`, `TestEdgesWhoseVenueFilesDifferShareALinkWithNoControllers`, `TestARenamedEdgeNeverHoldsGrantsUnderBothNames`, `TestAMovedEdgeDisplacesTheProcessOnItsOldMachine`.
