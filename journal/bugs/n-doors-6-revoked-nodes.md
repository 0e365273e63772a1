# N-doors-6. An edge's revocation did nothing, or did not last

**Found by** independent tests of upkeep and of the doors. `revoked: [E2]` left e2 connected, with no message. After `--unrevoke`, an edge's ended tickets played again.

**Cause.** Nothing matched the name to a node, and tickets were held only against the present list.

**Mend.** `init` keeps `authority/node-names`, and refuses a new name that is not there. It dates each name that leaves `revoked`, as it dates a closing of the doors. Ignoring letter case at the nodes was rejected: it would mend one slip of many.

`TestInitRefusesToRevokeANameThatNoNodeHasHad`, `TestARevokedEdgesTicketsStayEndedWhenItIsLetBack`
