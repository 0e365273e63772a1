# A link's lock, and peers that make it wait

**The problem.** One HLS request with `Content-Length: 1` and no body froze a whole link: an honest fan got no segment
in the next 19 s. An independent attack found it. The pump wrote and flushed HLS responses under the link's lock, and
before net/http sends a header it reads what is left of the request.

**Our wrong guess** was that a socket whose writes never block made the `ResponseWriter` safe. It also reads.

| Option | Verdict |
|---|---|
| Refuse requests that have a body | Mends this case, and still rests on what net/http does inside. Not built. |
| A writer goroutine for every connection | Costs a wake-up for every frame to every phone, and [CPU is short](cpu-cost.md). Not built. |
| **The link leaves the bytes, and the HTTP handler writes them** | One more copy and wake-up, for stock players only. |

Bytes count as unacknowledged from when they are left (`socket.promise`), so a stuck handler looks like a phone that
acknowledges nothing, and is left one window at most. The manifest's signature check left the lock too. In the same
attack the honest fan now gets all 9 segments, at the top rung.

**The other ways to a peer from under the lock**, by reading:

- The socket's own mutex was held across blocking writes and the door's sleep. The link avoided it only by the order of
  its calls. It is now never held while waiting.
- A path's frames are still encrypted under the lock. The reader can hold TLS's write lock, for a pong, a close frame, an
  alert or a key update, but the socket has stopped blocking before the session opens, so it only copies bytes.
- Closing a socket waits for its reader and writer to wake, which is up to the scheduler and not the peer. The link never
  closes the TLS connection, which would write an alert.
- A pipelined request starts only when the last has ended. `Expect: 100-continue` did not freeze the old code; a chunked
  body did.
