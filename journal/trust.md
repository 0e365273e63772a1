# Roles in certificates, three roots, and a password for browsers

**The problem.** Links stand in public places, so a link's keys must be worth little: no plans, no publishing, no store.

## Where the role is checked

| Option | Why, or why not |
|---|---|
| One root, and each handler checks the role | One forgotten check opens a door. |
| One root, and etcd's list of allowed common names | It holds only while that one setting is right, here and in any etcd that a venue brings. |
| **The role is an argument of the TLS configuration, and controllers have a root of their own** | A server cannot be made without saying whom it admits. etcd, which knows nothing of roles, is given a root that has signed only controllers. |

A third root signs what phones see, so the key that faces strangers is no good between nodes, and a venue can swap it
for its own. Nodes check root and role but not host names, so a node can be reached under any address.

A certificate and its key share one file. etcd reads them again at each handshake, and with two files there is a moment
during a rotation when they do not match.

`kestrel init` for 666 links takes 0.23 s on 14 cores (`BenchmarkInitOfAStadium`), so every drill makes fresh keys.

## Signing in

A browser can hold a client certificate, but importing one is the worst part of an afternoon, and a port that asks for
one makes every browser show a dialog. So the console's port picks by TLS server name: `kestrel` asks for a reserved name
and gets mutual TLS, and everyone else gets the public certificate and needs the password. The password is generated, never
chosen, which spares a slow hash and a limit on guesses. Sessions are signed with its hash, so one sign-in holds on every
controller and through a failover.

`SameSite=Strict` is not enough here. A link and a console share the venue's domain, so a page on a stolen link is the
*same site*. The check is on the origin (`http.CrossOriginProtection`), and the cookie's `__Host-` prefix keeps a link
from planting one.

## Replacing the roots

The usual way has three rounds: trust the new root, sign with it, drop the old. Between the first two, everything that reads its
roots once must start again: etcd, and every phone that is playing. Nobody can restart the phones. So the authority always holds
a **spare** generation that everyone already trusts, and one round makes it sign. It costs a second key in each list, and no
time, since the key that signs is tried first. The price: a thief of the authority's folder has the spare too, and that takes two
replacements. `deploy/night_test.go` replaces the roots under fans who play on. It missed one thing, which a reading
of the cache found: a link holds a replay's first segment for hours, and a restarted link copies it, with the old signature, from
a neighbour. A link now drops what its keys no longer vouch for.

## Cameras

ffmpeg's RTMP and RTSP listeners take any path, so a secret URL guards nothing. SRT has a passphrase. For the others
we listen ourselves, and start ffmpeg once a caller's URL ends in the key. RTSP names its URL in the first line, and is then
passed on byte for byte. RTMP names it after several round trips, so `gortmplib` answers and relays messages. We first had it
publish to ffmpeg's listener, which hung up on its greeting. With ffmpeg calling as a player, it works.

## What went wrong

- Session tickets were turned off on the outer TLS configuration only, and the inner one then had no keys for them. Go's
  client asks for no ticket, so the API's tests passed, while Chromium's every connection was reset. Only the test in a
  real browser found it.
- We expected one ticket on twelve connections to get one seat's rate, 330 kbit/s. It took 933 to 1,673, and we put that
  down to idle capacity, which a link gives to whoever asks. Then a run on emptier links took 2,774 and failed the test: on
  a quiet night a whole row could have watched on one ticket. A cap for everyone would waste the slack that start-ups and
  rescues live on, so only a ticket on more than two connections to a link loses its claim to idle capacity. In five
  runs since it took 903 to 912, most of it the burst of four segments that any one viewer may draw from each of three links.

## Each defence with its test, and each gap

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

| Who | Tries to | What stops it | Tested in |
|---|---|---|---|
| A stranger | Watch | Every path and HLS request needs a signed ticket that has not expired. A path ends within a slot of its ticket's expiry, or of the removal of the key that signed it. The gateway refuses requests that were meant for another host. | `deploy/trust_test.go`, `deploy/strangers_test.go` |
| | Use the console, the API or ingest | A password of 128 random bits, or a certificate of the right role. A key's file that is empty or cut short is refused. | `deploy/trust_test.go`, `internal/trust` |
| | Push video to a camera's port | The cameras' key of 128 random bits: SRT's passphrase, or the end of an RTMP or RTSP URL. | `internal/camera` |
| | Ride on an operator's browser | Other origins' requests are refused. The cookie is `HttpOnly` and `SameSite=Strict`, and the page cannot be framed. | `web/console/browse.mjs` |
| | Crash a node | Every parser is bounded, and fuzzed. | `make fuzz` |
| | Fill a node's memory, or keep others out of a port | Every port bounds its connections, and each header in fields as well as bytes. A full port closes a connection of the address that has the most. | `internal/net/inbound`, `deploy/strangers_test.go` |
| A ticket's holder | Share it | It is one viewer in the plan, with one entitlement on each link, and idle capacity for one screen, however its requests are spread over connections and time. | `deploy/trust_test.go`, `internal/edge` |
| | Lie about buffer, deadline or signal | Capacity comes from the links, and so does what each path was measured to carry. Beyond its grant a phone gets only what nobody else wants. Urgency is rationed, and it takes over a twelfth of a link's viewers to make it look busy or its wire slow. Beside many weak paths, [fewer can do the latter](bugs/n-meter-18-a-twelfth-sways-a-trial.md), and [one can hide a sag](bugs/n-meter-17-a-liar-beside-weak-paths.md). | `internal/edge`, `make hostile` |
| | Flood, never read, or never finish a request | The limits on a ticket and on an address. A link never waits for a peer while it holds its lock. | `internal/edge`, `make hostile` |
| | Thrash the cache | Segments above a grant share one small budget of fetches. Within its grant, a ticket can have two segments a second fetched, of a replay or a camera's past. A full cache drops a segment that is being filmed last. | `internal/core/link`, `lab/attack` |
| A link's thief | Send plans, reach the store, publish, operate | Nodes use mutual TLS 1.3 with the role in the certificate. The store trusts a root that signs only controllers. | `deploy/trust_test.go` |
| | Claim a false epoch or plan, to force elections or keep controllers from coming back | Controllers sign the ID of each plan, and believe only what is signed. | `internal/controller` |
| | Report falsely for fans on other links, or make fans up | A phone seals each report with a secret that no link sees, and the newest sealed report stands alone. A report with no seal counts only for the link that brought it. A link's fans and messages are bounded. | `internal/controller`, `lab/sim` |
| | Fill an origin's memory, or keep its disk busy | A node has one connection to each origin, with at most 128 MB or 8,192 parts of video and 32 MB of news queued, and 1,024 fetches that wait. | `internal/net/relay` |
| | Hang an origin or a link with requests, or have links fetch and hold without limit | A node reads 2,000 requests a second of each other node. A link serves only the links below it, each only its stripe, and fetches at most eight screens at the top rung for each. It keeps no more of a frame than the part. | `internal/edge/cache`, `deploy/stolen_link_test.go` |
| | Relay slowly, or fake a backlog at the origins | A parent is left once a segment is 1 s behind, and the origins' turns go by most links' times. | `internal/core/relay` |
| | Alter video | Origins sign each part, and the phone checks every one. | `internal/core/media`, `internal/core/phone` |
| | Stop a phone, with false statuses or by withholding video | A phone believes of a feed only what an origin has signed. All else that a link says is kept with its path, and a path that is late or wrong is benched. So a phone with one honest link plays on, though at any rung. | `internal/core/phone`, `web/player` |
| | Pose as a phone at another link | A phone shows each link a proof that is good there alone. So does a stock player that is sent on, and no link takes a ticket that has no key. That leaves out a fan who starts from the stolen link. | `internal/core/phone/ticket_test.go`, `internal/trust`, `internal/edge` |
| | Show old footage as live, serve a withdrawn replay, or end a viewing | An honest link's statement outdates any that the thief has kept, and only an origin's signature ends a viewing. A camera's take that any link in reach does not list, or that seems old, begins only once an origin has signed it with the phone's nonce. What is left needs the honest links to be out of reach, or their news to be still on its way. | `internal/core/phone` |
| | Keep origins busy with challenges | An origin takes 20 a second from each connection, and an honest link sends no more. It signs once for a round of up to 256, in which connections take turns. | `internal/core/catalog`, `internal/edge/cache` |
| | Put the origins' time forward | Origins and links take it only from a statement that an origin has signed. | `internal/edge/cache` |
| | Keep a phone busy with signatures | A phone checks one for each part that it wants, and at most about ten a second of one link's statements and four of its attestations. | `internal/core/phone`, `web/player` |
| | Hold up a phone's other paths, by not reading or by flooding | The Go client never waits on a write to a TCP socket (0.1 s at most, on an app's own kind of connection), and hangs up on a flood that holds no frame. Both clients hang up on a frame of over 512 KiB, and the page reads at most 1 MiB of any answer. | `viewer`, `web/player` |
| | Mint tickets while the doors are closed, or learn the password | No other node then takes a ticket by its keys, and its certificates name no console. | `internal/trust`, `deploy/theft_test.go` |
| | Stay connected once revoked | A reload hangs up on nodes that are revoked, or whose root has been dropped. | `internal/net/inbound`, `deploy/theft_test.go` |
| Any machine's thief | Go on using its keys | The guide's steps replace every key. Sign-ins end with the roots, and with the password. | `deploy/theft_test.go` |
| A reader of logs | Find a secret | None is logged. Key files are private, and a node refuses one that is open to all users. | `deploy/trust_test.go` |

### What is not defended

- **Sealed reports are believed**, as far as they name links that the phone has connected to. Under overload, a phone that says
  it was playing is not made to wait. One that says it is in slow motion may be given a higher rung than its neighbours, but wins nothing by that:
  its share, its burst and its fetches all go by the lower rate that it is granted.
- **On a link with under 12 viewers the slack leaves no phone out.** One that gives false deadlines can lower the slack that its neighbours hear, so that they turn to their other links in a hurry. It lowers no ceiling but its own.
- **Behind one router** all phones are one address, so a stranger there can keep the others from connecting, and from the page. On IPv6 one
  who keeps changing address gets 200 handshakes a second and no more, but new fans on IPv6 must then compete with them.
- **Strangers on many addresses** can fill a port's places for connections that have shown nothing. That breaks pages' long polls and new
  connections, but no path, and no connection that has shown a ticket, a certificate or a key.
- **RTMP and RTSP are not encrypted**, so whoever can read the cameras' network has their key. SRT is, but the encoder's
  own users can see the key in its list of processes.
- **Floods under TLS**: jamming, SYN floods and floods of handshakes from many addresses are for the venue's network to stop.
- **A ticket is held to one viewer's share on each link, not in the whole venue**, since links do not compare counts. On
  one link it gets at most its entitlement (1.25 times its share of its grant, plus half the lowest rung, after a burst of
  four segments) and idle capacity for 1.25 screens (after a burst of 20 segments). The plan splits one grant over its
  links, and a link that the plan does not name treats it as a fan at the lowest rung. So people who sit under N links can
  keep about N screens going on one ticket: at any rung while those links are idle, and at the lowest when they are busy.
  A ticket can also keep a guest's share from each neighbour that has been drained under it, and on a shared link one from each other edge.
  The entitlement is in bytes, so a high grant can also be spent on several screens at a low rung.
- **The list of feeds is not signed.** A page shows what either of two links lists, so one bad link can hide nothing. It
  can add false feeds and change the order, until the page stops using it, and so choose the first camera or put off the
  first picture by 2 s. It cannot take a fan off a camera. If it misdates one, a change of camera starts as a tap does. It can misstate the time of day under a replay. The gateway plays a feed that any link lists, but its index is that of the first link to answer.
- There is no DRM.
- **HLS addresses contain the ticket**, so a proxy's log or a player's history may hold it. A path has one link's form of it in a request's
  header, `Sec-WebSocket-Protocol`, which a proxy that ends TLS must not log.
- **Stock players check nothing**, and a browser gets the fan page and the origins' keys from a link. Against a stolen
  link, only an app that brings its own keys is safe.
- **A phone asks the origins only when it has cause.** If every link in its reach is stolen, and it has seen no later statement, they can show it old footage as live. That stops within 6 s of an honest link's connecting.
- **News takes time to reach a phone.** For as long as an honest link's `Cameras` is on its way, or is held up on a connection that still seems open, a thief can start a tap on the take that had the name until then, if that was filmed in the last 8 s.
  Until an honest link has answered, a stolen one can also send a seek to another place, or serve a replay that has been removed.
- **The origins' time goes back** if their clocks are set back while every honest link loses its disk. That shows no old footage as live, ends no replay that is held, and keeps none playing that has expired.
- **A stolen link can serve a replay that has expired** until an origin attests the expiry, so for as long as none is in reach or remembers it.
- **When a part was filmed, and the venue's delay, are a link's word.** A stolen link can start a live viewing a few segments too far back, or at the very edge, and keep it up to 6 s behind.
- **A statement of an origin that has lost footage**, which the other still has, lets a stolen link move a seek past that footage if no honest link answers within 0.5 s. An old statement of footage that has since been lost lets it hold a viewing up for 1 s.
- **Of a replay that one origin has let expire and the other still holds**, the expiry counts, though only a stolen link may be able to ask that origin. That lasts until the origins hear each other.
- **A feed's dates, a replay's angles and its small picture are the link's word**, as titles are. A stolen link can show any small picture, offer
  any signed replay as an angle, and send a change of angle to another instant.
- **A stolen link can worsen service for the phones that reach it**, and nothing defends each fan's bitrate against it. It can do these things until it is revoked:
  - Read all video, and keep what each fan shows it of a ticket. It gets the ticket's secret
    only if it serves the fan's page, or if a stock player is given the whole ticket. With the secret it can seal any report,
    and so take a phone out of the plan, until the seal key is replaced.
  - Make each tap on a camera wait for an origin's word, which is one more round trip and up to 50 ms.
  - Keep the rung of those phones down, with a false grant, ladder or ceiling, or by overstating its own wire and so being
    given their share.
  - Hold a part back for up to a second from the links that fetch it from there, by answering their probes. It can do so with each part in turn,
    and so slow one segment in eight to a fifth of its speed for every link below it.
  - Hold back or delay the sealed reports that a phone sends through it. A phone reports through its links in turn, so the
    controller still hears of it by the others.
  - Repeat sealed reports that it once carried, while no newer one is under 3 s old. That keeps a fan who has left in the plan,
    and keeps out a stock player on the same ticket. It also keeps out a phone whose clock has since been set back, for as long as
    it was set back by.
  - Report for a viewer whose reports have no seal, such as a stock player, if it speaks first or the true reports pause for
    over 1.125 s. It then keeps that viewer's grant on itself for as long as it goes on, and the viewer's true link gives it
    only what it gives a fan whom the plan does not know. It needs the viewer's number, and no ticket. It can book no other
    link, and a phone that seals wins its place back with its first report.
  - Pose as some fans on honest links, until the ticket expires or the key that signed it is removed, revoked or not. They are these:
    - A fan whose stock player has shown it the ticket's key: by starting there, or by sending its first address as `Referer`. A ticket for one link has no key.
    - A fan who took the page or the list of links from it. A false list can give the thief's address an honest link's `id`, so an app should bring its own list with its keys.

    It then spends the fan's entitlement and its allowance of messages there, can [push the fan's connection out](bugs/n-security-5-pushed-out.md) with four of its own, and those links pass its reports on in place of the fan's own.
  - Watch at its two neighbours as a guest, once for each ticket that it has seen. That takes nothing of the fan's own share. But a draining neighbour sends it on
    as the same guest as that fan's stock player, if it sends that on with a voucher too.
  - Start an election by talking only to a standby: about ten for each controller in four hours. An honest link that is then
    cut from the leader alone may have to wait as long as the thief has been at it.
  - Swell the figures on the console with made-up fans, up to its quota.
  - In a venue of under ten links, slow a failover to 1.1 s by talking only to the leader, and keep in office a leader whose
    plans are stored but not sent.
  - Repeat true plans of a cluster that was lost, if no other link outlived that cluster. Each of its epochs can then cost one
    election, and a false alert that plans were lost. Controllers that are starting at that moment wait until all of them answer.
- **The venue's own certificate for links** goes to every link. With it, a link's thief who also controls the network
  can pose as any link, to browsers that have not heard from its issuer that it is revoked.
- **A stolen controller, origin, encoder or authority** is trusted in its role, until
  every key is replaced. A page or an app trusts the old keys until it starts again.
- **Operators share one password**, so the log has the address that drained a link, not the person. A controller that is cut off from the others
  goes on taking a session that it knew, though it has been signed out elsewhere.
- **`ops` ports have no sign-in**, and every port listens on all interfaces. Keep all but `public` from the fans.
