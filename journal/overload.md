# Why a few seconds of overload became long stalls

**The governor that this describes has been [replaced](slack-loop.md).** `4d2d7e78` holds it.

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

## With parts

**The test.** A quarter of the hall, 2,250 seats on 15 links, takes about 1.75 cores. `--link-cores 0.9 --squeeze-from 12 --squeeze-to 44` gives it half, and
0.45 a quarter. Other work shared the machine, and moved what a core can do by 20% from run to run.

**What was wrong.** On one core, 2,700 seats waited 38 s, and one link did not end a slot for 16 s. We found four causes.

| Cause | Cure |
|---|---|
| Silence made phones dial again, and the tick took its turn behind hundreds of handshakes. | Eight handshakes begin for each tick. |
| A long tick left more for the next, and ticks ran back to back, so neither plans nor parts were read. | A tick writes a bounded amount, and a long one is followed by a pause. |
| At the lowest rung the time goes on writes. On the busiest link about two in three were statuses. | One write for a path in 0.8 s, with all that has gathered. |
| One number said both how high a bitrate and how many fans. Low enough to stop all higher rungs, it turned fans away. | The link says that it serves only the lowest rung, and offers places at that. |

**The hall has two states.** With video in hand, parts come whole and can be gathered, and one core served 2,700 fans with no stall. With none, phones slice
every part over all their paths and rescue it, and the same core served about 2,400 fans' worth, with everyone stalling. With nobody told to wait, it stayed so for
as long as it was squeezed. That is why places are cut to three quarters, and not to just what fits.

| Tried and dropped | Why |
|---|---|
| Measuring the processor as a slow wire | Late polls made the link seem crowded. It measured 5 Mbit/s, and turned away nine fans in ten. |
| Only the lowest rung as soon as the offer is down to it | Links that run for 5 ms in each 100 can carry more. Simulated with such links, quality fell from 0.96 to 0.93. |
| Refusing higher rungs outright | A phone that had asked two such links for the same slices never asked its third, and stalled for 17 s. The fault is the phone's, and a lost plan could bring it on too. |
| Turning fans away only once pieces are all but late | The hall stayed in the worse state, with 1,000 short stalls in every 2 s. |

| Cores | Version | `wait_p99_s` | Stalls over 1 s that began in the first 4 s | In the other 28 s | Then |
|---|---|---|---|---|---|
| Half | Before | 23.2 | 1,379 | 2,463 | Stalls for 28 s |
| | An earlier build of this | 4.9 | 745 | 52 | All play from 6 s on, but for those 52 |
| | This | 6.1 | 947 | 174 | All play with no stall from 12 s on |
| | This, on slower cores | 28.4 | 1,379 | 801 | A fifth wait. The rest have next to no stall from 12 s on |
| A quarter | An earlier build of this | 36.2 | 2,389 | 1,836 | 600 play, with about 35 long stalls in every 2 s from 12 s on |
| | This | 35.2 | 2,376 | 3,416 | 700 to 850 play, with about 120 long stalls in every 2 s |

Being told to wait counts as a stall here. Squeezed from the first tap on, an earlier build waited 27 s, and all played only after 34 s.

When the squeeze ended, all played again within 6 s in every run. Their bitrate was back after 6 to 10 s, and in the last row not yet after 12.

**The aims are missed.** They were no long stall after the first 5 s and a wait of under 3 s on half the cores, no stall for those who play on a quarter, and all back within 5 s. The
lowest rung for everybody takes about half of a full house's time, so there is nothing over with which to refill buffers. On a quarter, the fans who wait take most of the
time that is left: their phones go on subscribing, and hang up unless each path hears something. The controllers also changed epoch 6 to 8 times there.
What is missing is a status that tells a phone to keep quiet, and to expect silence, on a path that it is not to use. [That came later](bugs/f-o-overload.md).

## The rules for an overloaded edge

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

A link is **overloaded** when its tick usually runs over 32 ms late, and until that is under 8 ms. Lateness between the two may be the machine's own, so after 1 s of it the link
counts as on time, and tries more. If that overloads it again within 30 s, it waits four times as long, up to 64 s. That starts afresh once it has offered all of its wire
for 4 s in which what it sends has not grown by an eighth. One stop, however long,
does not count, but two ticks in a row that are 125 ms late do.

It gives way in three steps, and comes back by the same steps.

| Step | When | What it does |
|---|---|---|
| Thrifty | At once | It ticks every 16 ms, and writes to a path only about every 0.8 s, with all that has gathered. Pieces that are due within 1.1 s do not wait. It offers the plan a quarter less each slot. |
| Only the lowest rung | It sends pieces under 0.55 s before their deadlines, or the smaller offer has a fan wait | It tells phones and plan to begin no higher segment on it. Phones that reach a sound link prefer that. |
| Some fans wait | It has not kept up even so for 4 s, or for two slots with ticks of over 250 ms | It offers three quarters of what it manages to send, and cuts again no sooner than 4 s later, or up to 8 s while it is refilling buffers. The plan has the rest wait. |

A link whose ticks run on time offers as many places as would keep it busy for a third of its time, then an eighth more each slot up to a half, and beyond that 3% more. It serves higher rungs again once
nobody waits and its ticks take under half of its time, or a quarter if it has no plan. So within 5 s of the cause going it offers all of its wire, unless the lowest rung alone takes
over half of its time, or the machine stays late and the link is waiting to try again, which is [a known issue](bugs/n-supply-12-late-machine-recovers-slowly.md). Phones then climb a rung with each segment.
However late it is, a tick writes a bounded amount and lets only 8 handshakes begin, or one while an overloaded link has no time between its ticks, so plans and parts are still read.
A link tells the standbys that plans are overdue after 750 ms, to which one tick adds 16 ms at most, since it may only have failed to read them.
Once it has read any controller's answer to a batch, the time until that batch counts in full. With ticks of 100 ms it so tells within 1.6 s.

For 2 s after a tick of over 250 ms, an overloaded link writes to a path for which no video is soon due only every 4 s, once the phone has heard of the overload. The phone takes the path for down, but stays connected.

A leader that is short of processor time [hands over](tired-nodes.md), and links leave an origin or a relaying link whose parts come late.

The lowest rung for everybody takes about half of what a full house does. A sudden loss of that much stalls many fans for the first 4 s, while the
segments that had begun at higher rungs end. On a quarter of the time about a third play, and it takes about 15 s to find how many. [The figures](bugs/f-o-overload.md).

### Fans who wait

A fan who waits would cost as many writes as one who plays, since a phone takes silence for a dead path. So a thrifty link that sends a viewer no video tells its phone to **rest**:

- The link forgets the path's wishes, and writes every 4 s, or at once when it has a place. A plan that is late lets nobody in.
- The phone sends that link no subscription. If it can use no path, it reports half as often.
- A resting path that is silent for 4.9 s is down, and is dialled again after 8 s.

It holds for that one path. A link that says it falsely only loses the fan to the other links.
