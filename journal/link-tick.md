# A link that runs on a tick

**The problem.** With parts, a link writes to each phone five times a second, and its processor time was already what kept match night from
fitting one machine. The aims were 0.6 of `v0.2.1`'s time for each Gbit/s, and 120 MB.

**The design.** One goroutine runs every 4 ms. A phone's socket is taken out of Go's poller, so nothing that it receives wakes a thread.
The tick finds the readable sockets with one `epoll_wait`, and reads them through `crypto/tls`, which takes `EAGAIN` for a temporary error and
resumes the record later. Video goes to TLS straight from the store, and all the records of a frame leave in one `sendto`.

| Option | Verdict |
|---|---|
| A reading goroutine for each socket, and the library's frames | Not built again. It costs a wake-up and a second `recvfrom` for each message, and a stack for each path. |
| **Our own 100 lines of WebSocket framing** | Kept. The library can read only by blocking. It still does the handshake. |
| A `timerfd` in place of Go's ticker | Not built. It would wake the process less. But a process with one thread looks at its poller only when nothing else can run, so a storm of handshakes would hold up the tick. |
| Relay and controller sockets through `rawsock` too | Kept: 0.512 to 0.493 cores for each Gbit/s, side by side, once. Each ordinary system call set the runtime's monitor spinning, which was 7% of a link. |

**A fault of the first version.** It read the clock once a tick. A stop between that and a socket's read made the phone's stamp seem newer than it could be,
and so made its grants look younger, against promise 4. The judge missed it, and the witness caught it in both of its drills. The clock is now read after each frame and each poll.

## The aim for processor time is missed

Match night with 900 seats on 6 links for 100 s, once each, in turn, on 10 cores that others kept about 80% busy:

| | Cores for each Gbit/s | Largest link, MB | `wait_p99_s` | `quality` |
|---|---|---|---|---|
| `v0.2.1`, with its own emulation | 0.578 | 168 | 0.63 | 0.807 |
| The old protocol, with today's emulation | 0.534 | 170 | 1.89 | 0.840 |
| Parts on a tick | 0.510 | 115 | 0.15 | 0.878 |

That is 0.88 of `v0.2.1`, and 0.95 on the same emulation. **Our wrong guess** was that waking was most of the old cost. At this size it was not, and
parts bring costs of their own: ten signatures and ten arrivals for each segment. At full size `v0.2.1` took over 0.8, so the ratio there may differ.

| Where a link's time goes, by `perf` | |
|---|---|
| `sendto`. About half of it is the emulation's shaper and the phones' TCP | 24% |
| TLS: encrypting, and its two copies | 17% |
| Fetching, checking and relaying parts. Signatures are 4% | 15% |
| The core's decisions | 14% |
| Sleeping and waking | 10% |
| Reading phones' messages | 4% |
| `TCP_INFO` | 4% |

Nothing there is large enough to close the gap. What is left is by the byte, and would take TLS in the kernel or the network card.

## Memory

A link is 23 MB of program, its heap, and about 15 MB that the runtime keeps. The heap is nearly all cached video, and is largest while the hall fills,
when viewers pass through every rung. With `cache_mb` at 80 and 30% of room for garbage, a link reached 148 MB. With 52 and 12%, the largest in any
honest drill was 115 MB. With hostile phones on a starved machine it was 129. In the simulation the smaller cache changed nothing: over eight seeds of a small quiet night the mean `wait_p99_s` was 0.070 with both.

## Starting BBR afresh, on a real kernel

The simulation said that BBR should start afresh twice a second on a path with no queue. Each pair here ran side by side, once, on 450 or 600 seats:

| | | `wait_p99_s` | `quality` | Mean write, kB | Cores for each Gbit/s |
|---|---|---|---|---|---|
| 2% loss, 60 ms | Afresh | 0.51 | 0.756 | 13.4 | 0.64 |
| | Never | 0.68 | 0.732 | 7.5 | 0.77 |
| 0.5% loss, 30 ms | Afresh | 0.66 | 0.752 | 15.2 | 0.62 |
| | Never | 0.85 | 0.764 | 10.9 | 0.65 |
| No loss | Afresh | 0.14 | 0.897 | 22.7 | 0.50 |
| | Never | 0.13 | 0.902 | 22.9 | 0.49 |

It stays. Under loss the pace no longer decays, so a socket takes a part in fewer writes, which more than pays for the two `setsockopt` calls.
With no loss it does no good, and may cost 3%.

## Stock players

A path for each request would have started a new meter every 200 ms, and kept each response open until its last byte was acknowledged. So a
stock player's path is now its HTTP connection, and each request is a subscription on it. Its socket always blocks, in its handler's goroutine.

Five playlists a second are more than an address's allowance for pages, so a ticket has one of its own. hls.js played parts 3.1 s from the
playlist's end with the default `live_delay_s`, and was steered off a killed link with no stall to be seen in samples 2 s apart.
