# The check of the edge for v0.6.0

Somebody who wrote none of it tried [the edge's records, workers and huge pages](few-threads.md) and [visits](visits.md), on real processes.

## Finds

| Find | Mended by |
|---|---|
| A phone tapped on a full link and roamed in the same tick. Its old link still wrote to it and put it on its wheel, and the new link's wheel then panicked. Found by reading, and shown by a test. The simulator adopts a path at once, so it cannot show this. | 9315c832 |
| An edge of 1 Gbit/s or more ended at its start with "out of memory" under `ulimit -v` of 3 GB or `ulimit -d` of 1.2 GB, where `a861d372` ran. It now does without huge pages unless it may map 2 GB. | 6517c372 |
| A link that changed worker between those two workers' first ticks after a reload kept its old rate. | b8795142 |

## TLS

We read `tlsrecord` against RFC 8446, and found no way to use a nonce twice. The socket under `crypto/tls` is closed before the take-over, so nothing that it sealed later could leave.

These worked on a running edge: both AES suites, padding, ChaCha20, TLS 1.2, a HelloRetryRequest, resumed sessions of both versions, key updates of both kinds, a request after a page, a request of one byte a record,
a frame sent before the answer, and a new certificate beside an open path. A frame in the request's own record closes the path. RFC 6455 forbids both early frames. A path ends with a reset, and no `close_notify`.

## What clients sent and got

Three controllers, two origins, three edges of four threads and two cameras ran in network namespaces, with six shaped wires, phones, plain HLS players and operators. A checker that shares no code with the product made 36 checks
of each record. Each check caught a doctored copy of seed 26. From seed 23 on, phones also used TLS 1.2 and resumed sessions. "Moved" is a build that moves links between workers at random, about four times a second.

| Seed | Build | Phones | Faults | Parts | Broken |
|---|---|---|---|---|---|
| 21 | 573f589f, moved, with the race detector | 100 | 7 | 57,897 | None, and no race |
| 23 | b8795142 | 200 | 18 | 246,120 | `withdrawn_stay_gone`, once |
| 24 | b8795142 | 90 | 14 | 113,732 | None |
| 25 | 297f6a80, moved, with more fans than places | 150 | 11 | 88,847 | `starts`, four taps |
| 26 | e5659af2 | 150 | 11 | 217,103 | `wire`, once |
| 27 | 443dab53 | 120 | 12 | 75,723 | None |

- **`wire`.** A link got 1.27 times its rate over 2 s, where 1.25 is promised. Its sender had been cut off from everything for 4 s. That edge wrote about 500 kB in the first second and then next to nothing, so it must have been its kernel that sent as much when the cut healed,
  beside the new sender. No edge wrote more than it declared. This is not mended, and we did not try an older build.
- **`withdrawn_stay_gone`.** A short name was withdrawn with no majority, and the answer said that the take was only [held](../docs/replays.md#expiry-and-withdrawal). Only the origins' own lists showed it, marked so. The checker is older than that rule.
- **`starts`.** Of the seven taps that waited over 2 s at that time, six had been told that there was no place. The checker does not know of places.
- **Promise 5 was hardly judged.** The last five runs shared three cores with other work, and the checker excused from two fifths to nearly all of their time. Without that excuse, seeds 23 and 27 held, and nine steady waits of up to 2.6 s in seeds 24 and 26
  came as a camera ran 2 s or more behind.

No slot's record was missing for a link that held grants. Two drills of `busy-wifi` with moved links and the race detector showed no race. One, of 120 seats on six radios, kept all promises. The other, of 150 on three (seed 8), broke promise 5,
as the plain build and `87df73d2` do there.

Not tried: a container's memory limit, a real load at which workers wake by themselves, links with shards, and low-latency HLS by parts.

## Changed tests

| Test | Verdict |
|---|---|
| `TestLinksAreDealtToTheWorkerWithTheLeastAndStayThere` | It tested deleted code. The four in `deal_test.go` bound the load and the moves. |
| `TestAWireThatSagsDrawsInNoMorePaths` | The upper bound is stricter. The lower is now on a mean, which is 5.9, and the old form fails with 1 path at its instant. Both forms catch three planted faults: no pacing, pacing at the told rate, and pacing far too low. |
| Three of an overloaded link | The constants have new names and the same values. |
| Fixtures in `websocket_test.go`, `own_test.go`, `hlsserver_test.go` and `coder_test.go` | No assertion changed. |

The new tests of the edge passed 15 times with the race detector, and those of `tlsrecord` 30 times, side by side on three cores.
