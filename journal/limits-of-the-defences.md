# What a stranger or one ticket can still do, and why

A review of each open point of [the threat model](../docs/threat-model.md), and of the two promises whose exact sense is narrower than the brief's words. It is from reading. "Cannot" means that an argument is given. "Not built" means that a mend exists.

## Strangers and tickets

| | Verdict |
|---|---|
| One ticket runs a screen on each link | Cannot. When a phone's other links fail, promise 5 has the last one send the lowest rung at once, and promise 4 has it do so with no controllers. That link sees the same whether the others have failed or serve friends. Each such screen costs one lowest rung. |
| One ticket has two shares of a link ([N-doors-10](bugs/n-doors-10-a-viewer-for-each-edge.md)) | Not built. The second is a guest that an edge has vouched for. Making it its holder lets a compromised edge use up any phone's share. Refusing it ends the `--for` tickets of v0.5.2. That can be done once those have expired. |
| With open doors, anyone takes all free places, or returns after a revocation | Cannot. Open doors ask for no identity, so one person with many addresses is a crowd. Close the doors. |
| A phone lies that it is playing | Bounded. It goes before those who wait. With plans it displaces no holder. With none, it displaces only places that the link gave in the last 5 s. An edge whose sender has died has nobody to ask. |
| A stranger keeps out the phones behind one router | Cannot. Until a handshake has been paid for, the address is all that tells callers apart. Connections that have shown a ticket are exempt. |
| A stranger competes with all IPv6 newcomers | Cannot, for the same reason: one host can use every address of its link's prefix. |
| Two liars lower a small link's ceiling, and five move its jitter | Cannot for every number. A link learns that it is late only from its phones, so some number of liars looks like a slow wire. Ignoring more of them would leave as many honest fans unheard. The number is a twelfth. |
| Tickets are in HLS addresses | Cannot. Most stock players can be given nothing but an address. Only a proxy that ends TLS sees it. |
| An edge that missed a revocation admits the ticket | Cannot, beside promise 4. An edge with no controllers must serve good tickets, and cannot know of a revocation that was made beyond the cut. |

## Those who have more than a ticket

| | Verdict |
|---|---|
| RTMP and RTSP expose the cameras' one key | Not built. Those protocols have no encryption, but a key for each camera would confine the harm. It takes a listener on the cameras' network. |
| A compromised edge fills wires, draws links to itself and falsifies reports | Cannot. It is on the wire whatever a plan says, and only edges measure. |
| It poses as fans who started there, and has the certificate of all edges | Cannot for browsers, which run the page that it serves. Not built: a certificate for each edge. |
| It shows old or withdrawn footage to a phone with no honest edge | Cannot, unless every tap waits for an origin. Then no cached replay would play while the origins are away. |
| It adds false angles and capture times | Not built. Origins could sign whole descriptions. |
| Open pages trust replaced keys | Cannot. A page could learn of new keys only from an edge, which is what the keys guard against. |

## Promises 1 and 4

- **A plan may exceed a lowered capacity for 1.5 s.** The leader cannot know of a fall before it is told. The grants in force never exceed it, since the link shrinks them as it declares less (`link/ledger`).
- **All edges may send a quarter more than the link over 2 s.** The brief bounds grants, and these bytes have none. Without them, 26 fans of 450 [stalled for over 1 s](bugs/n-link-1-guests-beside-the-sender.md#can-guests-do-without-the-fifth-slot-and-without-fractions) when an edge failed. The quarter is measured, and not proven.
- **A higher rung shows for 6 s after the last plan.** No segment above the lowest is begun after four slots. The rest is in the phone's buffer, or finishes a begun segment, whose rung cannot change. Dropping either would be a stall.
