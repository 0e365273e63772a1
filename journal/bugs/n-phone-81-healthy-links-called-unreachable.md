# N-phone-81: a camera that was gone made healthy links unreachable

Found by an independent test of upkeep. After a camera was withdrawn, the status had its fans waiting for capacity and every link unreachable, and two alerts fired.

**Cause.** A phone reported a path as down if its link lacked the take. That steers the plan to its other links, but the controllers also take it for the network.

**Fix.** It does so only if another of its paths could bring the take.

**Cost.** Such a fan keeps its grant, as one who watches a stopped camera does.

**Test.** `TestAPathIsNotCalledDownForVideoThatNoLinkHas`.
