# Why a few seconds of overload became long stalls

**The problem.** The thin stadium failed three times, each time around a few emulating machines. We had blamed their tunnels' queues.

We put two thin links on each machine of one core, and watched. The wait was 47 s. Hardly a packet was lost, and a probe's round trips
stayed under 150 ms, so the queue was inside the link: its plans waited up to 2 s behind its phones' messages. The machine's time went on packets, about
15 each way for a viewer each second, and the tunnel took twice as much as the link.

A link in that state sent 30% of its rate and still offered all of it, since its wire was never late. Every late request then brings
a new forecast, a theft, a cancel and another request. So packets do not fall as bytes do, and even the lowest rung does not fit.
We guessed that the machines' BBR made it worse. With Cubic the wait was 51 s.

| Changed | Why |
|---|---|
| Ticks ride on answers, and idle paths tick seldom ([CPU](cpu-cost.md)) | Fewer packets for each phone. |
| Neighbouring links are dealt to different machines | One end of the hall is three times as full as the other, and a machine that stops no longer takes all of a phone's paths. |
| An MTU of 16,000, and machines half idle | A write is one packet. The host holds back a machine that nears its share. |

The stadium then held at its first try, with a wait of 0.15 s. We did not run these apart.

That avoided the overload. A link that was short of processor time still did not offer less.

## Surviving it

**The test.** A third of the hall, 3,000 seats on 21 links, takes 3.4 cores and 3.9 at its peak. `--link-cores 2` gives it about half.
Each row is one drill of 35 or 70 s, and adds to the row above. Other work shared the machine in all of them.

| Change | Sent, Gbit/s | Stalls over 1 s | What the links did |
|---|---|---|---|
| None: a link measures what it delivers, and offers that | 1.6 | 4,375 in 35 s | The sending loop ran 2 to 10 times a second, and wrote 10 ms of the wire each time. It sent twice the usual messages |
| Write more when late; half the reports; fewer ticks | 2.4 | 1,453 in 35 s | One round of work took up to 15 s. Phones hung up, and their handshakes took the rest |
| Say at once that the link is late, and relay no high rung; phones wait longer and move nothing to it | 2.4 | 563 in 35 s | It offered less than the lowest rung needed, so the plan turned fans away |
| Offer no less than the lowest rung needs | 2.4 | 5,129 in 70 s | All were let in, and the lowest rung alone took 1.9 cores |
| One link for each segment; one system call for a path's frames | 2.7 | 470 in 70 s, all at the goal and the return from it | |

**What we had wrong.** We thought that measuring what the link manages to send would do, as it does for a slow wire. But a processor that is nearly
always busy makes every answer late long before the rate falls, and late answers breed messages. Lateness is the signal, as a queue is on a network.
And we had not counted relaying: at the top rungs, fetching and checking six feeds costs a link about as much as its phones do.

**Tried and dropped.** Putting taps behind those who are playing, while overloaded: 535 long stalls, and a wait p99 of 7.0 s where it had been 4.4. A floor that
follows the link's present shares: it only ever rose on the busiest link, so the floor is now half the lowest rung for all in reach.

**Too eager.** At first a link was overloaded at 16 ms late. On a machine that was half busy links were up to 7 ms late, and some shed bitrate now and then. It is now 32 ms.

**It does not hold yet.** The lowest rung alone needs about all of two cores, so the result follows the machine. With no goal, one drill had 6 long stalls in 60 s and a
wait p99 of 1.4 s. Three later ones had 4,629 to 6,197 and waits of 35 to 56 s. Unsqueezed, the links then took 4.7 cores where they had taken 3.4, so they had 43% of their need.
We changed the link between those runs too, and cannot tell the two apart. Once a round of work takes over a second, the link does not recover while the load lasts.
What is missing is a cheaper link, or turning fans away.
