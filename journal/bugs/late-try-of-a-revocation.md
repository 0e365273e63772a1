# A late try undid a confirmed revocation

**Mended.** An independent test of the control plane cut the way to one console for 10 s. An undo timed out there, was repeated elsewhere, and the ticket was revoked again. When the cut ended, the caller's kernel sent the old request once more, and the ticket played.

This is [D4](d4-late-drain.md), which was mended only for drains. A revocation had no version. Its one guard needed the server to see the hang-up before it wrote.

Each call now follows a version of the list, and is refused if its viewer has had another call since. The record remembers the last 512 viewers that changed, so calls about different tickets do not conflict. The hard part was a call that names no version, which the API had always answered with 204.

| Option | |
|---|---|
| Redirect it to the current version, as for drains | Not built. `curl -f` takes a 307 for success, so every such script would revoke nothing, in silence. |
| Send `100 Continue`, and wait for TCP's acknowledgement | Not built. It shows only that the nearest proxy is alive. |
| **Give it the version that this controller knew when its connection was accepted, or last answered** | Built. A request cannot have been sent before that, and TLS makes it hold through any proxy of TCP. |

It does not hold behind a proxy that ends TLS, or for pipelined requests. Those callers must name the version.

**Cost.** An answer waits 100 ms, so that the other controllers know of the change before the caller's next connection. The record grows by up to 30 kB. `kestrel revoke` reads the list before each ticket. A script that changes one ticket by two connections can get a 307 or a 503.

**Tests.** `TestALateCallAboutARevocationChangesNothing`, `TestNoLateTryChangesTheList`, and `TestDrainsHoldWithRevocationsAndLateTries`, which holds real controllers under random faults against a model. It found no such fault in drains.
