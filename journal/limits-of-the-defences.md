# What a stranger or one ticket can still do, and why

Each limit in the threat model was read against the code. Only the flood of tickets was also run.

| Limit | Outcome |
|---|---|
| A flood of open doors' tickets pushes watchers off | [Mended](bugs/n-doors-11-flood-takes-places.md). It can still take free places, and a revoked fan can take a new ticket: open doors know nobody, and a phone chooses its own MAC address. |
| One ticket has several shares of a link | [Narrowed](bugs/n-doors-10-a-viewer-for-each-edge.md) to two on a shared link. |
| One ticket runs a screen on each link | Stays. Promise 5 has each link give the lowest rung with no word from the plan, since it may be a phone's last path. It cannot tell that from a second phone. |
| An edge that missed a revocation admits the ticket | [Narrowed](bugs/n-doors-5-verdict-before-the-facts.md) to one that reaches no controller with the list. It cannot tell a partition from dead controllers, and promise 4 has it serve then. |
| A controller that is cut off accepts a cookie that was signed out | Stays. Refusing would lock operators out in the outage in which they must resume. |
| A stranger keeps out the phones behind its router, or competes with IPv6 newcomers | Stays. The cost is the handshake, which comes before any ticket, and until then the address is all that tells callers apart. Connections that have shown a ticket are not touched. |
| A few liars sway a small link's estimate | Stays, as N-meter-17. On a small link they are a large part of all the evidence. |
| RTMP and RTSP expose the cameras' one key | Stays. It needs the cameras' network or the encoder's machine, which no fan has. Those protocols send it in the clear. A key for each camera would narrow it, and is not built. |
| A compromised edge draws links, fills wires, poses as fans or shows old footage | Stays. It needs an edge's keys. Nothing but the network can stop a server from filling a wire, and a browser runs whatever page its edge gives it. Signed angles and capture times are possible, and are not built. |
| Tickets are in HLS addresses, and open pages trust replaced keys | Stays. A stock player can send no header, and a page that took new keys from an edge would trust a compromised one. |
