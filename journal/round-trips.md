# Round trips before the first bytes

**The problem.** A tap took two round trips to its first bytes: one to hear the feed's segments, and one to ask for one. A phone
with no connection took six: TCP, TLS, the WebSocket's upgrade, `Hello`, `Watch` and `Request`. They now take one and three, and
`TestRoundTripsFromATapToItsFirstSegment` counts them. [The protocol](../docs/protocol.md#a-tap) says how.

## The choices

- **The link picks the first segment, and says which.** The phone could have worked the pick out from the listing, but then both
  ends need the same rule for ever. Pushing every feed's newest segment to every phone was not built: it costs all the time what a tap needs once.
- **An opening is a `Request` with a flag**, not a part of `Watch`. So every limit on requests holds for it with no new code.
- **Its pieces are interleaved.** The phone does not know how many pieces the segment has, and any first part of an interleaved deal is fair.
- **The deal goes by speed alone.** With each path's round trip added, the median first segment of `rehearsal` took 50.4 to 50.7 ms over three
  seeds, and without, 50.4 to 51.1. In the test above, two unsettled estimates of the same round trip gave one link everything.
- **The greeting is a subprotocol.** A URL would put tickets in logs. The Go client makes its greeting after TLS, and so catches a later tap than a browser can.
- **A new path's round trip comes from its handshake.** It used to start at zero, and the phone then moved a first segment's pieces to and fro.
  With every phone cold and a round trip of 60 ms, this took waste from 6.4% to 5.3%, and quality from 0.759 to 0.769.
- **The fan page dials once it knows its first camera**, and its HTML preloads what it needs for that. Its style and icon are inside
  the HTML, so it makes no more requests at once than before. A test in Chromium checks the requests and the greeting. We did not time the page.

## What it bought

In the simulation, with and without openings in the same code. Means of three seeds, but for one of match night. Waits are in ms.

| Evening | Median wait, without | With | p99, without | With | Quality, without | With | Waste, without | With |
|---|---|---|---|---|---|---|---|---|
| Match night's first 24 s | 57 | 51 | 113 | 106 | 0.831 | 0.831 | 0.24% | 0.24% |
| `rehearsal` | 61 | 55 | 112 | 100 | 0.907 | 0.908 | 0.36% | 0.32% |
| `any-night` 3 | 97 | 82 | 182 | 173 | 0.894 | 0.894 | 0.44% | 0.46% |
| `any-night` 4 | 75 | 69 | 396 | 385 | 0.779 | 0.774 | 0.94% | 0.96% |
| `any-night` 7 | 88 | 75 | 450 | 482 | 0.866 | 0.860 | 1.70% | 1.69% |
| `any-night` 11 | 91 | 77 | 263 | 245 | 0.795 | 0.793 | 0.76% | 0.77% |

The median falls by about a round trip. Quality falls by up to 0.006. The first rung now goes by nominal sizes, so a light segment
no longer earns a higher one: on `any-night` 4, 177 viewings started above the lowest rung, where 354 had. Promise 5 broke in three of the twelve
`any-night` runs with openings, and in one without. The first breach of each of the three was over 20 s after that fan's tap.

For cold phones we made every phone of `rehearsal` cold, and played 20 s. These runs are older, from when a link kept a window of its own,
and before the round trip was taken from the handshake.

| Round trip | Median wait with six, ms | With three | p99 with six | With three |
|---|---|---|---|---|
| 8 ms | 100 | 71 | 149 | 131 |
| 60 ms | 556 | 388 | 636 | 526 |

A cold start wastes more. The first link to answer is asked for the other links' pieces too, and has sent some by the time that they
answer. At 60 ms a first segment came with 34 kB of duplicates, where it had 10 kB.

## What went wrong

- **With the link's own window, openings made some evenings slower.** On `any-night` 3 the median did not move, and in its first 20 s the
  90th percentile rose from 0.21 to 0.27 s. We blamed stale ticks, but a deal that ignored their spare rate did no better. The loss went away when
  the kernel's window replaced ours, and BBR began to be restarted before its probes. We did not find out which of the two did it.
- **The link closed every cold connection at once.** An opening runs the pump, which polled the socket before the path's first write,
  found the 101 unacknowledged, and dated that silence from the link's start.
- **An independent judge took first segments for steady ones.** A simulated request at the very instant of its tap was rounded down to
  before it. Simulated fans now act 10 µs after their events.
