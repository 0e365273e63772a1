# Health, locks and certificates: what a node says of itself

## Healthy means that the loops turn

**The problem.** An independent attack on `a857d0a` froze a link under its lock, and `/healthz` went on saying 200.

| Option | Why, or why not |
|---|---|
| `/healthz` takes the role's lock | It then hangs with the node, and cannot say what is wrong. |
| `/healthz` follows readiness | A controller that waits for a majority would be restarted for nothing. |
| Each loop stores the time of its last turn | A process that was paused wakes with every time stale, and looks stuck until its loops have run. |
| **Each loop resets a counter, which a check raises every 250 ms** | A pause stops the checks too. Reading the counters takes none of the role's locks. |

Twenty missed checks, which is 5 s, make a node unhealthy. The longest honest turn is a controller's, which waits up to
1 s for its store. A camera's loop is excused while it waits for ffmpeg, which has time-outs of its own.

## What a peer could hold up

We read every lock in the controller, its console, its peer port and the uplink. No socket is read or written under one.
These were left:

| Found | Now |
|---|---|
| A link could send batches of 131,072 reports without pause, each taken in under the controller's lock. | Ten messages a second, and no more reports than its quota. |
| A link could open any number of connections that never joined, each with a frame of 16 MB. | A new connection ends the last one at the handshake. |
| Each request for `/metrics`, which needs no sign-in, copied all reports under that lock, up to 64 at once. | Requests that overlap share one copy. |
| The console asked the origins under a lock of its own, for up to 1 s. | Requests that overlap share one survey. |
| A request whose body never came kept one of the ops port's 64 connections for ever. | It has 5 s. |

Two locks are held across calls to Raft on purpose: one keeps changes of members apart, and one keeps etcd from being
called after it has stopped. Every such call has a deadline.

## Certificates

By the code as it was, an expired certificate showed only as its effects. `/readyz` spoke of missing majorities and plans,
a controller logged a refused link at the debug level, and the root's date was in no metric. `kestrel init` would sign
under an expired root without a word.

Now a node with a certificate outside its dates is not ready, even while its open connections work, since it would not
come back from a restart. A peer's bad certificate does not make a node unready, but is added to the reasons of one that is.
Ending open connections at expiry was rejected: one `init` issues all certificates, so the whole venue would stop in the same second.

Recovery needed no change. `TestExpiredCertificatesAreNamedAndAReloadMendsThem` restarts three controllers with expired
certificates, renews them by `init` and SIGHUP, and finds every acknowledged plan.

## A link is ready once it has caught up

A link that had never reached an origin said that it was ready, and the plan booked grants on it, though it knew of no feed.

| The link | `/readyz` | Plan and phones |
|---|---|---|
| Has never caught up | Not ready | It says that it is draining, so it offers nothing and phones use other links. |
| Has caught up, and hears at least one origin | Ready | Unchanged when the other restarts. |
| Has heard no origin for 10 s | Not ready | Unchanged. |

Withdrawing the offer in the last case was rejected. A link cannot tell its own cut from the loss of all origins, and in
the second every link would withdraw at once, and stop the replays that play from caches. The price is that a link which
alone is cut off keeps its bookings while it lists no new segments.
