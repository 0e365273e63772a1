# One ticket, one screen

**The problem.** Fourteen stock players watched the top rung on one ticket. Idle capacity was free to any ticket with at
most two connections at once, and on an idle link a segment takes milliseconds, so the players hardly ever overlapped.
**Our wrong guess** was that sharing shows as connections.

| Option | Verdict |
|---|---|
| No idle capacity at all | Slows a stock player that has no grant yet, ffmpeg's probing and every refill. Not built. |
| A ceiling in bytes | It must carry the top rung, which on the default ladder is 15 players at the lowest. Not built. |
| Count segments that are sent twice | A row could watch different feeds. Not built. |
| **A ceiling in playing time** | One screen plays one second a second, at any rung and over any connections. |

The ceiling is 1.25 times real time, after 20 segments, and only idle capacity depends on it. A fan who taps faster than
that for long keeps the entitlement, and with it the reserve for a tap's first segment. The rule on connections stays,
since it denies the 20 segments to a ticket that is plainly shared.

| | Before | After |
|---|---|---|
| 14 players for 20 s on real processes: top-rung segments that arrived, of 140 | all 14 watched | 28, most of them the head start |
| Hopping on idle links (40 seats, 4 links of 300 Mbit/s, 90 s, 448 viewings; one run each, side by side): `wait_p50_s` | 0.053 | 0.054 |
| The same: `wait_p99_s` | 0.205 | 0.208 |
| The same: quality | 0.469 | 0.469 |

A link must remember a ticket until the count has run out. With that rule taken out of the test, a ticket that rested
6 s between bursts got 210 segments in the time of 39.

**Not done:** a count for the whole venue. It would have to pass through the controllers, and serving must not depend on
them. [The threat model](../docs/threat-model.md) gives the bound over several links.

## Every limit

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

A ticket has one entitlement on a link, over at most 4 connections, or 12 for a stock player. Together they may send 30 messages a
second after a burst of 240, and a frame counts as one too. A connection is closed if it sends more, or acknowledges nothing for 8 s.
About one part at a time is believed to be urgent, and the rest waits just behind what is. A ticket may make a link fetch four times the rate that it is granted, which at full speed is two segments of its own rung a second.
Each piece counts with its headers. A connection that is not watching is closed once it has answered no keep-alive for 40 s.

Beyond its entitlement a ticket gets idle capacity, but only as much as one screen can play. All that it is sent on a
link, by paths and by HLS, is counted in playing time, whatever the rung. It gets no idle capacity while it is 30 s
ahead of a screen that plays at 1.25 times real time, or while it has more than two WebSockets at once. It is
then served as on a full link.

An HTTP request must arrive whole within 10 s. Whatever a peer sends or leaves unread, only its own connection waits.

Pages and lists get what video leaves idle of 90% of the wire, and at least 5% of the wire. Addresses take turns at that, so a crowd behind one router can use all of it.
A page that cannot begin within 5 s, or that finds too long a line, gets 503 with `Retry-After`, and a browser asks again by itself. Its script and lists may wait for a minute.

An address may connect once a second after a burst of 20. Connections that bring a new viewer do not count, nor do up to 400 a second that ask for a page or a list.
It gets 8 kB/s of lists, playlists and errors with no wait, after 256 kB. Beyond those limits all addresses share one small allowance, and beyond that the link closes the connection.
Refusals are logged, and counted by reason in `kestrel_link_refused_visitors_total`.

Replays' pictures take turns at another 2% of the wire, and take nothing from an address's allowance. For connections that have shown no ticket a link has three places for each
viewer that it could serve at the lowest rung, and at least 512. When they are full it closes the oldest of the address that
has the most. An HLS connection gives up its place once it shows a ticket. A ticket may have 24 of those, and one more
closes the one that it used least recently. Together they get another 24 kB/s for playlists. IPv6 addresses cost
nothing, so all of them together may connect 200 times a second, and get 2 MB/s.

### On every port

| | Bound |
|---|---|
| An HTTP header | 16 kB, and 256 fields. Each line counts, and each `&`, `,` and `;`. |
| Connections that have shown nothing | 64 on an `ops` port or a camera's, 256 on a console, a `peer` port or the gateway, 512 on an origin's or a link's `address`, and 1,024 on a controller's. One more closes the oldest of the address that has the most. |
| A caller's TLS handshake | 10 s, and 16 kB. On a link's `public` port it may have TLS's own 64 kB. |
| Handshakes from one address | 200 a second after a burst of 2,000, not counting those of nodes other than links. A link's `public` port allows far fewer. |
| Connections that have shown a certificate | 4 for each link, and 4,096 for any other name. One more closes the oldest. |

A camera's SRT port is ffmpeg's, and takes one caller.
