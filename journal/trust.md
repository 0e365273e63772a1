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
