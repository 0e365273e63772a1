# A baseline worth beating

`kestrel drill --baseline` plays a scenario with nginx on each link and players that follow hls.js's rule: two moving
averages of throughput, hold within 0.95, climb within 0.7, give up a fetch that would outlast the buffer. A gain over
it means something only if it is as good as that set-up can be. An earlier trial of it had reached a `wait_p99_s` of
2.71 s on match night, at quality 0.83 with 713 long stalls, so that was the figure to meet.

Where it differs from a real deployment, the baseline gains: no TLS, no tickets, no origin to fetch from, playlists that
cost nothing and are never stale, warm connections, a failed fetch resumed on another link. A link that alters bytes
merely goes silent, since stock players would not notice.

## The first version was a straw man

All on 900 seats and 6 links for 90 s, with one goal and no fault, one run each, on a machine shared with other work.

| Tuned players | `wait_p99_s` | `quality` | `long_stalls` |
|---|---|---|---|
| As first written | 6.70 | 0.81 | 353 |
| with 2 s for the whole fetch, not 2 s of silence | 5.08 | 0.79 | 434 |
| Forgetting the estimate on giving up, as hls.js does | 6.41 | 0.81 | 266 |
| and minding the buffer on live feeds, and climbing one rung at a time | 5.64 | 0.79 | 269 |
| and not climbing on under 2 s of buffer | 4.79 | 0.76 | 242 |
| and, instead of that, 2 s for the whole fetch | 4.03 | 0.75 | 287 |

Blaming the players was the wrong guess. `kestrel check --slowest` showed the same fans taking 3 to 4 s for every
lowest-rung segment, always after giving up a fetch, which closes the connection. `ss -ti` on a link showed why: old
connections were getting 2,330 kbit/s and new ones 420. The kernel lets a connection keep two trains of packets in the
shaper, and sizes its trains by the least round trip it has seen. One opened on a busy link made trains of 2 packets
instead of 11. That is the emulation's doing, since a real access point is not in the server's own queue. Every
namespace now sets `tcp_min_tso_segs`, for Kestrel too.

| Tuned players, after that | `wait_p99_s` | `quality` | `long_stalls` |
|---|---|---|---|
| **hls.js's rule, lowest rung first, 2 s of silence** | 1.33 | 0.80 | 13 |
| minding the buffer on live feeds | 1.31 | 0.81 | 11 |
| and climbing one rung at a time | 1.33 | 0.80 | 17 |
| 2 s for the whole fetch | 1.34 | 0.80 | 10 |

The variants no longer differ, so the plain rule stayed. They were a line each, and were not committed.

## At full size

Match night, 9,000 viewers and 60 links, one run on 32 idle cores, commit 38f60a2. nginx took 1.1 cores.

| | `wait_p99_s` | `quality` | `long_stalls` |
|---|---|---|---|
| The earlier trial | 2.71 | 0.83 | 713 |
| `--baseline` | 2.15 | 0.815 | 436 |

It waits less and plays a little lower. Two thirds of its slowest viewings are start-ups in the three seconds after a
goal, and the rest are on the two failing links. During a replay everyone fills a buffer at once, everyone's estimate
falls, and bitrates stay about 30% under the optimum until it ends: that is the herd.

Match night shrunk to 6 links is no guide to it, because the same faults then take a third of the hall.

## The same chance, once Kestrel played parts

Kestrel now starts on 200 ms of video, so the baseline's players do too. They play each part of a segment as its bytes come. In
return nginx pays for TLS, as links do.

They could also have fetched part by part at Kestrel's distance from the camera, as LL-HLS does. That was not built: it takes ten
times the requests and leaves less in hand, so it could only have made the baseline's wait worse. Its delay behind the camera is therefore
the price of its wait, and not the least that HLS can do.

`rehearsal` with its delay, tuned players, side by side, one run each:

| | `wait_p99_s` | Median wait | `quality` | `long_stalls` | Behind the camera | nginx, cores |
|---|---|---|---|---|---|---|
| Whole segments, no TLS | 2.17 | 0.59 | 0.735 | 8 | 5.6 s | 0.05 |
| From the first part, TLS | 1.03 | 0.12 | 0.746 | 2 | 5.1 s | 0.12 |
