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
