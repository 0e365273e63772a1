# T59-3: two processes of one edge throw each other off

**Found by** an independent test of the playbook. While a moved edge's old process ran, each lost a connection to an origin or another edge 19 times a second, and the new one got no links. No fan stalled.

**Causes.** They are two.

- A relay server keeps one connection for each name, so each dial ends the other process's.
- The fans had the edge's old address. So they never reached the new process, and each move of a link to it was called off, as it should be. The leader held that process to be fit throughout.
  Once most fans knew its address, it had a link within 12 s, with the connections still being thrown off.

**Tried.** The commit "relay: try letting two processes of one edge each keep a connection to an origin" halved the lost connections, and changed nothing for fans or links. It was taken out.
An edge's cache has one place for each child, so the other half needs more than a second connection.

**Test.** `TestTwoProcessesOfOneEdgeKeepTheirConnections`, which is marked.
