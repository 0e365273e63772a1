# Hostile phones

The aim: with 5% of a full house hostile, the honest fans' `wait_p99_s` stays under 0.5 s, they keep 95% of their
bitrate, and the links' memory is bounded. The link already had entitlements and a limit on messages, and we thought
that this was most of it. `kestrel drill --hostile 5` showed otherwise: 10.8 s, 67% and 424 MB.

## What was wrong

Entitlements bound the video that a liar gets. They did not bound what it could make the link *believe*, and the
link tells every phone what it believes. These were found by reading, and fixed together, so their shares of the harm
are not known.

| A few phones could | Now |
|---|---|
| Pass for a sagging wire: one ticket's four paths with a false signal were a quorum | One witness a ticket, and over a twelfth of the viewers must be late. A signal is trusted up to 64 Mbit/s. |
| Lower everyone's rung, with overdue requests that they never read, counted as backlog and as negative slack | Stuck and doubted requests count for neither. At short notice the tightest twelfth is left out. |
| Hold up taps, by spending a saved entitlement with false deadlines | About a segment is believed urgent. The rest is kept 300 ms back. |
| Reconnect for fresh limits, or ask for listings and manifests just under them | Limits belong to the ticket, outlive its connections, and count the answers' length. |
| Have every rung fetched ahead, and pin segments with slow requests | Requests above the grant are no sign of demand, and share one budget. A request lives 10 s. |
| Hold any number of connections, and fill the wire with the guide, unpaced | `door.go`: limits for each address, and a lobby of 512. |
| Block a TLS write on a stock player's socket, and with it the link's lock (not reproduced) | The socket stops blocking before the lock is taken. |
| Set off the operators' alerts with hours of waiting | A report tells of no more time than has passed. |

The quorum alone was not enough for the meter. In its test, six false signals put 6 MB in the network, honest paths
then really were late, and the wire was measured at 38 of 300 Mbit/s. Holding back only while the quorum lasts gave
245. Trusting a signal less, and ending a suspicion sooner, gave 300.

We did not give each request a deadline no earlier than its grant could meet. It would also put back an honest tap that
follows a large segment, which is the main job.

## Runs

Full house, 900 seats on 6 links, 48 s. The halls of one group ran side by side on one machine.

| Machine | Hostile kinds | `wait_p99_s` | Bitrate kept | Largest link, MB |
|---|---|---|---|---|
| 82% busy | none | 0.33 | | 165 |
| | all, before the fixes | 10.77 | 67.5% | 424 |
| | all | 0.37 | 97.2% | 214 |
| | liar | 0.32 | 93.0% | 200 |
| | ambusher | 0.27 | 95.8% | 161 |
| 72% busy, no honest run beside them | deaf, dawdler | 0.13 | | 222 |
| | thrasher, churner | 0.12 | | 173 |
| | squatter, scraper, nagger, flooder | 0.13 | | 182 |
| 56% busy | none | 0.10 | | 160 |
| | all | 0.11 | 99.2% | 213 |
| | liar | 0.26 | **94.9%** | 208 |
| | ambusher | 0.11 | 96.6% | 168 |

Liars cost most in the first 10 s, when they spend their saved entitlement while the house fills. Three earlier pairs
ran on saturated cores, where even the honest halls waited 1 to 15 s, and say nothing.

With nobody hostile the fixes cost nothing that we could see: match night 0.261 s and 1,410 kbit/s before, 0.274 s and
1,416 after; the herd 0.132 s both times, at 1,547 and 1,551.

**At 9,000 seats, for 60 s, it missed**: 0.229 s without and **0.512 s** with, at 96.6% of the bitrate, and one segment
was two rungs under its fair one. The hostile phones run on the same 32 cores, which were 97% busy (79% without), so the
drill warned that its waits do not count. The links took 13.6 cores instead of 9.3. The largest reached 267 MB after 14 s,
and stayed at about 150 MB from 20 s on.

We guessed that handshakes were the extra CPU, and cut those that all addresses share from 40 a second to 5. The last
group above has that change, and its links took the same 1.6 cores as before (1.0 with nobody hostile). It has not
been run at full size.

After [the second round on CPU](cpu-cost.md) the same pair met its aims (`afdd705`, once): 0.158 s without and **0.278 s** with, at 96.3% of
the bitrate, with no promise broken. The cores were 90% busy, the links took 12.9 of them, and the largest reached 265 MB.
At `f8254ac` it was 0.151 s and 0.254 s, at 98.0%.

## An honest crowd at the door

A second attack showed that the door's limits hurt honest fans in two ways.

**The lobby.** HLS connections stayed in the lobby after showing a ticket. When it was full the address with the most
connections lost one, and that was a stock player, which has two. Now such a connection counts against its viewer, and
the lobby is sized by the viewers that the link can serve. A larger lobby alone would have left strangers able to cut
video, and the first change alone would have left pages cutting each other. The price is that strangers can hold more of a
fast link's memory, which we have not measured.

**The pages' budget.** Each connection queued for the shared budget before its address's limit applied, so one address
with 200 connections stood 200 times ahead of a new fan. Applying the address's limit first would not be enough on a slow
link, where one address is allowed more than the whole budget. Now an address has one place in that queue.

| One run of each, on a link of 300 Mbit/s | Before | After |
|---|---|---|
| 560 pages: segments cut, of five players' 45 | 38 | 0 |
| 560 pages: long polls cut | 1,150 | 0 |
| One stranger: the slowest of four new fans' pages | 3.2 s | 0.17 s |
| One stranger: the fastest of them | 8 ms | 22 ms |

## With parts

`make hostile` **failed** at full size on 32 cores: the honest fans waited 1.77 s and not 0.06, with 1,034 long stalls. The hostile phones filled the machine (99% at the peak), and
the drill said that it had not kept up. The links took 12.6 cores, against about 7 for honest fans alone. At half the size, on cores that were 51% busy, the wait went from 0.046 to 0.049 s,
at 97.6% of the bitrate. So the links need processor time to spare for an attack. Each size ran once.

## The drill, with 5% hostile phones

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

| Seats | Cores for the hall, and for hostile phones | `wait_p99_s`, without and with | Bitrate kept | Busiest link's cores, without and with | Largest link, without and with |
|---|---|---|---|---|---|
| 450 | 3, 1 | 0.054, 0.058 | 98.1% | 0.16, 0.30 | 110, 145 MB |
| 4,500 | 26, 6 | 0.046, 0.057 | 97.9% | 0.20, 0.46 | 118, 218 MB |

32 cores did not keep up with 9,000 seats or with 6,300, so nothing is known of the full hall.
The attack nearly doubles the links' processor time. The busiest took 0.84 at its peak, of the one core that it is sized at. When all hostile phones gave false deadlines and signals, an earlier version kept 94.9%, just short of the aim.
[The journal](bugs/s11-hostile-drill.md) has the runs.
