# A storm of reconnections

**The problem.** When every connection in a hall was reset at once, as after the Wi-Fi restarts, the slowest 1% of viewings waited 3 to 9 s. The aim was 1 s, at quality 0.8.

The drill has 900 seats with 2,240 paths, and is reset 1.1 s into a goal. All eight nodes share two cores, which they keep 85% busy before that, and the crowd has two more.
Other work kept the host's remaining cores full, so **one build's runs differ severalfold in the wait**. The counts and the handshakes' times are steadier.

## Where the time went

A trace of each dial, and profiles of both sides:

| | Least | Before | After |
|---|---|---|---|
| Noticing | 0 | Up to 0.2 s, which the kernel takes to reset them all | The same |
| Dials before all play | 900 | About 8,500, and 11,000 in all | 900 to 1,100, and 2,600 to 2,900 in all |
| Processor time of a dial | | About 0.33 ms in the crowd and 0.43 at the edge, of which TLS was half and the ticket a fifth | The ticket is known |
| From the reset to a phone's first welcome: median; p99 | 0.2; 0.4 s, with one core to spare | 1.4; 3.6 s | 0.4 to 0.55; 0.7 to 0.8 s |
| To its first grant, median | With the welcome | 4.1 s, since most had gone to a backup | With the welcome |
| To its first piece: median; p99 | A round trip more | 1.7; 3.7 s | 0.4 to 0.8; 1.3 to 1.8 s, the last for fans with video in hand |

## What was changed

Each row adds to the last. A figure is one run.

| | Wait p99, s | Quality |
|---|---|---|
| Before | 8.7, 2.9 | 0.55, 0.70 |
| A reset path redials its own edge, and a phone one path at a time | 2.2 | 0.69 |
| An edge remembers the tickets that it has checked | 2.3 | 0.71 |
| A late worker no longer cuts handshakes to one a tick | 0.95 | 0.79 |
| [The loop on slack](../docs/sending.md#overload) came in here, with longer ticks | 5.9, 2.9, 1.5 | 0.78, 0.66, 0.66 |
| Handshakes begin by time, and not by ticks | 1.8, 1.0 | 0.70, 0.76 |
| Other paths return after 2 to 4 s, not 1 to 3, and a redialled edge may be late with a part | 0.85, 0.40, 0.42 | 0.80, 0.83, 0.80 |
| That holds for each path to the edge; on three new seeds | **0.41, 0.86, 0.42** | **0.82, 0.81, 0.83** |

One of those three runs before the last had a steady wait of 1.1 s, and another was just under 0.8. The last three kept every promise. In the run of 5.9 s the crowd itself was held up for 3 s.
The ticket's gain did not show in the wait. It is kept for its share of the profile, and since stock players paid it at each request.

A fan whose edge has been killed now dials the backup one round trip later. If that edge's machine falls silent just after it resets them, that is 0.25 s later, and if it accepts and then hangs, 1 s.

## Every address changes

Here the connections only fall silent. A phone notices after 0.9 s, tries the backup, and is sent back to its sender. Even in the simulation, which has no processor, fans then waited for 2.7 s.

The edge kept the dead path for 8 s, and its overdue pieces stood at the head of the queue. So the link took itself for seconds late, and deferred the very viewers who had come back. A silent path now ends once its phone has a newer one.

| 600 seats on 15 radios | Before: wait p99, s; quality | After |
|---|---|---|
| Simulated | 2.7; 0.74 | 0.46, 0.49; 0.76, 0.77 |
| Simulated, after 3 s with no radio | 4.1; 0.79 | 3.8; 0.78 |
| Drilled, one run | 4.4; 0.60 | **2.6; 0.67**, and some fans were two rungs under their fair one |

**The drill misses the aim.** Its edges are overloaded by the goal, and so have told phones to expect a longer silence. The first dial comes after 1.8 s at the median, and the first piece 0.3 s after that.
A phone cannot tell that silence from a lost address, but its kernel can: an overloaded edge still acknowledges reports. The Go client could ask for that, and a browser cannot. Neither was tried.
A phone whose system closes its sockets when the address changes takes the way of a reset.

## Not tried

P-256 in place of X25519, which Go has in assembly. Browsers offer X25519, so it would mostly have flattered the drill.
