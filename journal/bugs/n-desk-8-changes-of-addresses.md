# N-desk-8: the playbook cannot add an origin, or move a node that others dial

Found by an independent test of the operator's tools. It stops at `can-stop`, at every run. After a change of a controller's `address` it leaves that controller out of service.

## Cause

Nodes read the addresses of origins, controllers and witnesses only at their start, and restart one at a time. `can-stop` wanted every origin to hear every edge.

## Fix and cost

A node listens and dials where its newest venue file says. A reload moves its own ports, all or none, and keeps the connections that they have accepted. Origins, encoders, witnesses and Raft hang up on a node that has moved, and dial it anew. The playbook reloads all nodes together when any address differs.

A controller that moves leaves a process with its name behind, which could vote beside the new one. So the playbook stops that process first, after `can-stop`. In case it cannot, controllers hear a fellow only if its certificate names the host that the venue file gives it.

Adding an origin still restarts the other origins. One origin that hears every edge and camera is enough to take over.

Nodes are apart for as long as their reloads are, and if that includes a majority of the controllers, plans pause as long. A controller whose `peer` has changed cannot prove its disk at its next restart, and needs the others then.

## Not chosen

- Restart the moved node, then reload the rest. If both origins change ports, edges and cameras must leave the old one at the same instant for one with no footage.
- Dial the former address if the new one fails. That keeps a process on the old machine in service.

## Test

`TestAReloadChangesEveryPortWhileFansWatch`, `TestAControllerAndAnOriginMoveToAnotherMachineWhileFansWatch` and `TestANewOriginThatNobodyUsesYetHoldsUpNoOther`. With Ansible, `TestNodesAreAddedMovedAndRemovedWhileFansWatch`.
They replace a marked test that asked `can-stop` about a restart, which no longer happens.
