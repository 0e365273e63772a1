# Edges and radios in the drill

**The problem.** Edges and radios had run only in the simulator. The drill's shaper sat on each link process's own interface, so it could not bind
several senders together, and it shared bytes where a radio shares time.

## A wire that edges share

The shaped veth stays, but its near end leaves the link's namespace, and each edge gets a macvlan on it. A packet reaches the shaper within the
sender's own call, as before. On the phones' side a routing rule for each subnet picks the wire, since every wire leads to every edge. A router in
between was not built: it adds a hop to all the video, and frees packets from their sockets, so that earlier figures could not be compared.

| 300 seats, 3 lossy links, 40 s | Wait p99, s | Quality | Cores for each Gbit/s |
|---|---|---|---|
| A process for each link | 0.127 | 0.888 | 1.19 |
| Three edges | 0.129 | 0.887 | 1.18 |

Edges failing in every way, at 400 seats, gave 0.18 s at 0.893 drilled. The simulator gave 0.19 s at 0.887, at 600 seats.

## A radio

| Option | |
|---|---|
| **Packets wait in NFQUEUE for the simulator's model** | Chosen. One model serves both. A roam changes nothing in the kernel. Only IP headers are copied. |
| `htb`, with copies of each train to stand for its cost, or with its rate reset every 50 ms | Not built. Either needs a class moved at each roam, a sender for other traffic, and a hop to stop the push-back. |

The packets are parked in a router's namespace, because the kernel frees a packet from its socket only as it is received.

| Six phones of 14 to 239 Mbit/s, TCP, 10 s | All together / model | Least phone | Most |
|---|---|---|---|
| No loss | 0.9997 | 0.988 | 1.013 |
| 0.3% loss | 1.001 | 0.990 | 1.013 |

An echo takes 1.0 ms over the round trip. Other traffic was not checked apart from the model's own tests. A train of 16 KiB is sent whole, so a
phone under 33 Mbit/s takes turns of over 4 ms, and pays that back in its next.

The emulation takes 0.6 cores for 900 phones and 5.7 for 9,000. With loss, packets go singly, and 720 phones take 3. A quarter of a small run's cost
is the Go runtime's monitor thread, which was left, since it does not grow with the hall.

## What the lab itself got wrong

- **Two threads for an edge with 1.8 Gbit/s of lossy links.** With the shaping of short trains those take about three cores. Threads now follow that cost. It was
  blamed for a quality of 0.53, but a bug was mended at the same time, by which a link that changed worker offered too little. The two were not measured apart.
- **One thread for 500 phones' handshakes.** A dial costs the crowd 1.3 ms, and an edge's death brings 400 at once to each process, which was then full for half a
  second. It now borrows three more threads while many phones dial. In `make restart` the crowd's longest hold-up fell from 54 to 13 ms.
- **The runner stopped measuring while an edge drained**, and then reported full cores.
- **The runner collected its garbage every second**, which stopped the radios for up to 8 ms. It now does so a tenth as often. That gain was not measured by itself.
- A wrong guess: that hold-ups of 1 to 2 s, once a minute, were the crowd's collections. Those take 20 to 50 ms, and six drills side by side were held up at the same moments.

## Radios taken for wires, and nginx

At `5d05b73c` the edges were told that each radio is a wire, at the rate that it carries if all its first phones get the same, and heard of no roam.
That is the earlier rules at their best: one sender for a radio, and a tuned rate. Match night, seed 1, two edges:

| | Covered wait p99, s | Struck | Quality | Long stalls |
|---|---|---|---|---|
| 900 phones on 24 radios, as wires | 0.32 | 6.9 | 0.806 | 16 |
| The same, tuned nginx | 4.2 | 4.3 | 0.853 | 249 |
| The same, in airtime (`f4e46c46`) | 0.10 | 0.26 | 0.906 | 0 |
| 720 phones with other traffic, loss and roams, as wires | 2.5 | 2.7 | 0.778 | 84 |
| The same, tuned nginx | 3.7 | 4.5 | 0.819 | 182 |

## Full halls

On a virtual machine of 32 cores. "Behind" is the seconds in which the drill said that it did not keep up; over two, the figures do not count as Kestrel's.
The host withholds processor time from a machine that is nearly full.

| Commit | Evening, seed | Covered wait p99, s | Struck | Quality | Long stalls | Behind, s | |
|---|---|---|---|---|---|---|---|
| `dc59afd7` | edge-night 2 | 6.7 | 11 | 0.894 | 3,650 | 8 | The host withheld 33 core-seconds. Promise 5 broke. |
| | edge-night 3 | 0.90 | 1.2 | 0.907 | 105 | 5 | The stalls came at the edge's death. Promise 5 broke. |
| | edge-faults 2, 3 | 4.1, 6.9 | 5.8, 12 | 0.53, 0.56 | 79, 658 | 6, 7 | Too few threads, and the worker's bug. Promise 5 broke. |
| `f4e46c46` | edge-night 1 | 4.4 | 6.3 | 0.747 | 5,917 | 58 | 404 core-seconds withheld. Promise 5 broke, and **promise 1** once: edges together sent more than a link declared. |
| | edge-faults 1 | 0.58 | 0.65 | 0.872 | 0 | 5 | |
| | busy-wifi 1 | 2.3 | 6.2 | 0.772 | 163 | 31 | 145 core-seconds withheld. Promise 5 broke. |
| | blind-wifi 1 | 0.31 | 0.77 | 0.554 | 14 | 0 | Rates were not yet learned. Promise 5 broke. |
| | wifi-hall 1 | 2.2 | 2.5 | 0.673 | 1,394 | 48 | Promise 5 broke. |
| `0a24176c` | edge-faults 2 | 0.19 | 0.26 | 0.906 | 0 | 2 | |
| | edge-night 1, at 4,500 seats | 0.24 | 0.34 | 0.926 | 4 | 1 | Promise 5 broke for one viewer, 9 s after the edge's death. |
| | wifi-hall 1, at 4,500 seats | 0.17 | 0.28 | 0.921 | 1 | 0 | Promise 5 broke for one viewer, with no fault. |
| | busy-wifi 1, 2 | 0.51, 0.62 | 3.4, 2.1 | 0.871, 0.867 | 14, 10 | 0 | Promise 5 broke 1 and 3 times, in the interference. |
| | wifi-night 1 to 3 | 1.8 to 2.7 | 1.4 to 3.3 | 0.889 to 0.919 | 251 to 621 | 13 to 15 | Six drills at once, with the next row. Promise 5 broke. |
| | blind-wifi 1 to 3 | 1.5 to 1.9 | 1.7 to 5.6 | 0.880 to 0.901 | 230 to 295 | 12 to 18 | Likewise. |
| | wifi-night 2, 3 with nginx | 2.4, 5.6 | 2.7, 6.6 | 0.842, 0.860 | 170, 382 | Up to 2 | |

## At `74257d59`

Once each, on a virtual machine of 32 AMD EPYC cores, judged by the independent referee. The host withheld much processor time during the first three.

| | Seed | Wait p99, s | Struck | Quality | Long stalls | Promise 5 |
|---|---|---|---|---|---|---|
| `wifi-night`, behind for 14 s | 1 | 0.60 | 0.90 | 0.875 | 2 | One wait, and 944 segments too low |
| `busy-wifi` | 1 | 0.41 | 1.70 | 0.858 | 4 | One wait |
| `blind-wifi` | 1 | 0.11 | 1.83 | 0.922 | 1 | Held |
| `wifi-hall` | 1 | 0.38 | 0.54 | 0.913 | 3 | Three waits, of which the first was 4.4 s, and two segments too low |
| `edge-night` | 4 | 0.166 | 0.23 | 0.928 | 0 | Held |
| `edge-faults` | 1 | 0.21 | 0.24 | 0.912 | 0 | Held |

None of the breaches was traced, and the records were not kept. The baseline played that `edge-night` too and fell behind for 24 s, but a mistake in the script lost its figures.

Simulated at `645e309b`, on seed 1, as wait and quality:

| | `f23da6c` | Now | | `f23da6c` | Now |
|---|---|---|---|---|---|
| `full-house` | 0.046, 0.956 | 0.045, 0.956 | `many-feeds` | 0.085, 0.865 | 0.085, 0.864 |
| `dying-links` | 0.046, 0.958 | 0.047, 0.956 | `rough-night` | 0.182, 0.864 | 0.183, 0.863 |
| `herd` | 0.063, 0.927 | 0.062, 0.927 | `bad-night` | 0.397, 0.910 | 0.404, 0.909 |
| `failover` | 0.046, 0.902 | 0.047, 0.900 | `standing-crowd` | 1.34, 0.891 | 0.61, 0.879 |
| `quiet-night` | 0.073, 0.929 | 0.069, 0.929 | `sagging-wires` | 0.61, 0.865 | 0.50, 0.871 |
| `tired-links` | 0.148, 0.966 | 0.147, 0.966 | `thin-paths` | 0.59, 0.906 | 0.62, 0.904 |

`full-house` changed rung 1.05 times a minute, against a bar of 1, and `thin-paths` had one segment two rungs under fair. Of the new evenings, `edge-night` waited 0.083 s at 0.931,
`match-night` 0.064 at 0.940, and `wifi-hall` 0.12 at 0.916, with one segment too low.
