# What writes, reports and acknowledgements cost on the air

The simulator charges a radio for bytes only. A real one also pays for each turn on the air. A rough model put that at 35 to 44% of a wide radio.

A print in the simulator's `Socket.Write`, not kept, gave 8 s of one full radio's writes, with fans on live cameras. Each second a phone got 5.2 writes of video
(62 kB on 20 MHz, 38 kB on 80) and sent 2.2 messages. `tools/airtime/cell.cc` replays them over TCP in ns-3 3.37's 802.11ax, with 24 ms of airtime on its way.
The figure is the video delivered in a second, in seconds at each phone's solo rate. Bulk is the same video in writes of 2 s, with 100 ms on its way and no messages.

| | 20 MHz, 36 phones | Cost | 80 MHz, 147 phones | Cost |
|---|---|---|---|---|
| Bulk | 0.976 | | 0.945 | |
| **Kestrel** | 0.840 | **14%** | 0.616 | **35%** |
| Statuses only with pieces | 0.840 | 14% | 0.616 | 35% |
| A quarter of the phones' messages | 0.860 | 12% | 0.663 | 30% |
| None of them | 0.876 | 10% | 0.684 | 28% |
| One write for what a phone gets in 0.35 s | 0.884 | 9% | 0.718 | 24% |
| The same for 0.85 s | 0.933 | 4% | 0.798 | 16% |
| 0.35 s, and a quarter of the messages | 0.924 | 5% | 0.810 | 14% |

Statuses were a wrong guess: on a full radio they already go with pieces. Most of the cost is small writes, each of which takes a turn down and one or two up
for its acknowledgements. No one change brings the wide radio under 15%. Larger writes with fewer reports do.

These are edits of the trace, so what they would add to the wait is not known. Each figure is one run, of 4 s or 2 s. There is no OFDMA or MU-MIMO, which would
lower the cost, and no pacing, wired delay, fading or dozing.

## Gathering writes

A radio now holds a part back until its path has 3 ms of airtime to send, or must be written to anyway, as long as 70% of the live delay stays in hand. These traces are of other phones than those above.

| | 20 MHz | Cost | 80 MHz | Cost | Writes a second there: video, others |
|---|---|---|---|---|---|
| Bulk | 1.004 | | 0.942 | | |
| Before | 0.890 | 11% | 0.642 | 32% | 5.05, 0 |
| Gathered | 0.884 | 12% | 0.701 | 26% | 2.5, 0.95 |
| And a path that is due a status gets its piece next | | | 0.710 | **25%** | 2.8, 0.17 |

On 20 MHz most parts already fill a turn. The wide radio is still over the aim of 15%. The phones' 2.2 messages a second were not cut, and by the first table they are about ten points.
The simulated wait and quality did not change. Beside other traffic a write is at most one turn, which makes more of them.

## On wires it lost

On match night a phone gets 12.5 writes a second. 36% are parts that were cut for a slow path, and 17% are statuses on quiet paths. One run each, 450 seats:

| | Writes | Wait p99, s | |
|---|---|---|---|
| As it is | 12.5 | 0.069 | |
| Gathering | 12.3 | 0.064 | A phone's parts are dealt over several links. |
| And twice the room in a socket, for pieces with 1.1 s in hand | 9.5 | 0.063 | Slow paths read 3% too high, and four tests of promise 5 failed, one of which was failing before. |
| Twice the room alone, on measured paths of over 3 Mbit/s (c05c2314) | 11.8 | 0.067 | Two tests of sagging wires failed. They were not traced. |
