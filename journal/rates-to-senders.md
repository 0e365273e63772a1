# A phone's rate goes only to the edges that need it

**The problem.** In [the first race meeting on separate machines](real-servers.md), the Wi-Fi told each of 33,000 phones' rates every second, and the locator sent all of them to all 32 edges.
Its machine sent 1.2 Gbit/s, which was a third of all the video. Each edge read 37 Mbit/s of JSON, whether it had phones or not. A station costs an edge about 6 µs on an idle core (`BenchmarkTellAStadium`), so that is a fifth of a core at least.

**The invariant.** Every edge has every place. Only a radio's sender and its backup need fresh rates.

| Option | |
|---|---|
| A binary form, or a quicker decoder | Not built. Decoding is half of the cost, so it would gain under a half, and the traffic would still grow as phones times edges. |
| The locator asks the controllers who sends | Not built. It would need a new role there, and would be wrong in a partition. |
| **Each edge's answer names the radios whose rates it needs** | Chosen. An edge with no fresh plan needs all, so a partition is as before. |
| Radios on which it has any phone | Not built. After a fault, guests put some edges on a third of all radios. |

A station that differs from one already told in nothing but its rate goes to those edges alone, and to all about every 30 s. So by the count, an edge of 32 reads a tenth of what it did, one of eight under a third, and one of three 68%.

**What it costs.** An edge that takes a radio of which it was not the backup starts with rates that are up to 45 s old, until the Wi-Fi next tells them. The simulator does not model that.
