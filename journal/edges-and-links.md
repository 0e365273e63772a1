# An edge is a server, and a link is a bottleneck

A link was also a process, a cache, a certificate and a name, so a hall needed 60 machines. At 2,500 links, each origin sent 366 Mbit/s of announcements alone,
and the leader's slot took 227 ms where 666 links took 135. Twelve sessions in place of 2,500 took that to 194 ms, and the leader from 789 MB to 472.

| Option | Why not, or why |
|---|---|
| Many of the old processes on one server | Not built. At 98 MB each, mostly copies of the same video, a stadium needs 245 GB. A server's death would still take its links with it. |
| Every edge sends on every link, each with a part of its capacity | Not built. No handover would be needed, but deadline order works only with one queue, and a part that is idle at one edge cannot serve a tap at another. |
| **One sender for each link, named by the plan** | Chosen. It needs [a placement](placement.md) and [a fence](handovers.md). |

An edge has the identity, the cache and the sessions. A worker owns whole links and one answer to overload, so workers share no lock. A link keeps its ledger, queue and estimates.
A link with an address of its own is an edge of one link, by the same code: such venues gave records that were bit for bit those of 0.4.

Any edge serves the lowest rung and begun segments on any link, as a guest. So a phone's picture never waits for the controllers to notice a fault.

Simulated on three edges, seed 1:

| | Wait p99, s | Of those whom a fault struck | Quality |
|---|---|---|---|
| `edge-night`, first design (5d111189) | 0.093 | 0.113 | 0.9245 |
| `edge-night`, 43897f5d | 0.078 | 0.43 | 0.931 |
| `edge-faults`, first design | 0.213 | 0.267 | 0.897 |
| `edge-faults`, 43897f5d | 0.178 | 0.20 | 0.919 |

The 0.43 s is of the fans of the wire that sags to a fifth, on which the link sent nothing for a second while it measured. No link moved then. Why that became worse was not found.
The phone and the links changed between the two rows too.

**A wrong guess:** one worker for each simulated edge seemed enough. It hid [a link that kept its old worker's governor](bugs/T4-8-link-kept-its-old-governor.md).
