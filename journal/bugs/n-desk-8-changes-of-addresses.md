# N-desk-8: the playbook cannot add an origin, or move a node that others dial

Found by an independent test of the operator's tools. It stops at `can-stop`, at every run. After a change of a controller's `address` it leaves that controller out of service.

## Cause

Nodes read the addresses of origins, controllers and witnesses only at their start, and restart one at a time. `can-stop` wanted every origin to hear every edge.

## What is left

Adding an origin is mended: one origin that hears every edge and camera is enough to take over. That ran with the playbook's steps, and not with Ansible itself. Nothing was tried for a move. Nodes should take those addresses at a reload, and the playbook reload all nodes right after the one that has moved.

## Test

`TestBugANewOriginThatNobodyUsesYetHoldsUpNoOther`. Marked: `TestBugAControllerCanRestartToLearnOfAnOriginThatHasMoved`
