# How large a piece is, and what carries it

**This design has been [replaced](parts.md).** It fetched whole segments. `7725995` holds it.

**The problem.** A piece is the least that a phone can ask of one link, check, or move. Small pieces follow a grant
closely and make a rescue cheap. Each also costs a digest, and a short run of them costs a request and a write.

The options are in `3286491`, behind `kestrel drill --set trial=NAME`. Each row is one run.

## 32 pieces or 8

Match night, 9,000 seats on one machine of 32 cores. Neither had a stall over 1 s.

| | p99 | p99.9 | quality | on two links | split followed | waste | two rungs under fair | links' cores | machine busy |
|---|---|---|---|---|---|---|---|---|---|
| **32** | 0.354 | 0.684 | 0.915 | 98.8% | 95.9% | 0.14% | 0 | 12.8 | 93% |
| 8 (`pieces-8`) | 0.178 | 0.247 | 0.921 | 74.3% | 92.6% | 0.07% | 4 segments | 12.2 | 91% |

We expected coarse pieces to wait longer and waste more. They did neither: this was the shortest wait of the twelve
runs. A share under a sixteenth rounds to no piece, so a quarter of the segments need only one link. That is probably
where the CPU is saved, and on a machine this full the wait follows the CPU.

32 stays, since with 8 the hall misses the target of 75% of segments on two links and broke the promise of
service four times. Sixteen has not been tried.

## A WebSocket or HTTP ranges

With `ranges`, pieces come as answers to range GETs on a keep-alive HTTP/1.1 connection, through the same queue, meter
and budget. Reports, ticks and manifests stay on the WebSocket. HTTP/1.1 can end a response early only by closing the
connection, so the phone reads on until it reaches a cancelled piece, and resumes TLS when it dials again.

The first version had one such connection for each path, and a tap in mid-response waited for a handshake. On a small
hall the median wait was 0.39 s against the WebSocket's 0.10. So each path now keeps a second one ready.

| Match night | p50 | p99 | quality | links' cores | a link's open files | a link's MB | machine busy |
|---|---|---|---|---|---|---|---|
| **WebSocket** | 0.081 | 0.354 | 0.915 | 12.8 | 701 | 170 | 93% |
| ranges | 31.7 | 114 | 0.452 | 16.5 | 2,510 | 208 | 100% |

The run with ranges ran out of CPU and collapsed, as others did ([link-order.md](link-order.md)). The links' limits on
dialling, made for phones that seldom dial, may have deepened it. It shows that ranges cost more, and not how they
would wait on links with cores to spare. A trial of 200 seats with the second connection had a median wait of
0.08 s and kept every promise, but had no WebSocket run beside it.

## With cores to spare

Match night for 900 seats and 70 s, side by side, with the cores 56% busy:

| | p50 | p99 | quality | on two links | links' cores (peak) | a link's open files |
|---|---|---|---|---|---|---|
| **32 pieces, WebSocket** | 0.056 | 0.192 | 0.833 | 95% | 0.95 (1.3) | 492 |
| 8 pieces | 0.058 | 0.224 | 0.834 | 93% | 0.95 (1.3) | 492 |
| ranges | 0.059 | 0.203 | 0.829 | 95% | 1.22 (2.4) | 1,420 |

So 8 pieces had won only by luck or by CPU, and ranges wait as little as the WebSocket, for 28% more CPU and nearly twice as much at a goal.

**Why the WebSocket.** A cancel or a tap costs a few bytes where HTTP/1.1 pays a connection, a path needs one socket
and not three, and a link has to send ticks, grants and waits unasked in any case. HTTP/2, which can reset one stream,
was not built. The drills had no delay, which flatters a handshake.
