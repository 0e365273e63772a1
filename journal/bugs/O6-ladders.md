# O6: nodes with different ladders worked together, and meant different bitrates by a rung

Found by a tester. Only the playbook compared ladders. Now an edge states its own to origins, other edges and controllers, an origin to its peers, and an encoder with each
declaration. The one that is called refuses another, and both ladders are logged.

**Tests.** `TestNodesWithDifferentLaddersRefuseEachOtherAndSayWhy`, `TestAnEdgeWithAnotherLadderIsNotHeard`.
