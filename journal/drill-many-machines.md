# Edges and radios on many machines

**The problem.** A drill on many machines shaped each link on its sender's own interface, and told phones apart by blocks of ports. With shared edges neither works.
Several machines send on one link, so no sender's interface sees all of it. And an edge finds a phone's link by its address, which a real network will not carry if it is made up.
So shared edges had never left one machine.

**The invariant.** Each link is shaped, delayed and counted on exactly one machine, and every packet for its phones passes there.

## The design

The emulated network itself spans the machines. Each runner makes the same calls in the same order, so all agree on every address without talking, and each builds only what is seated on it.
One machine is the seating that has everything on machine 0, and needs no tunnels.

```
edge ── Backhaul ≈≈≈ Backhaul ══ wire or radio ══ Phones ≈≈≈ Phones
the edge's machine   the link's machine                      the phone's, if that is another
```

| | Is on | Is reached by |
|---|---|---|
| A node | A server, in a namespace of its own | A route in every machine's Backhaul. So one node can be cut off where three share a server. |
| A phone | One machine of the crowd, for good. Phones are sorted by their best link and dealt evenly. | A route on each machine whose links ever reach it |
| A shared wire | The machine with most of its phones | A route for its subnet on the edges' machines. Phones' answers go back the same way, by their source. |
| A radio | The same | A route for each phone on the edges' machines. Every runner replays every roam by the drill's clock, and changes that route. |
| A link with no edges | Its own process's machine, as before | Its public address |

What a Wi-Fi phone sends takes no airtime in the model, so it is delayed on the phone's own machine. Only servers' routes follow a roam, and a machine of the crowd drops what comes for a radio that is not its own. So clocks that differ lose packets for that long, and make no loop.

A link's fault is applied and written down by the link's machine. If the edges are to be told, each server edits its own edges' venue files, and one that was down catches up before its edges start. Runners still exchange only records.

| Option | |
|---|---|
| **Two VXLAN tunnels, with their devices in the drill's namespaces** | Chosen. The machine's own interface is not touched, and nothing outlives `kill -9`. It replaced the port blocks, their limit of 4,096 phones, and the partial cut of a node that shared its machine. Those are in `e1ef6e29`. |
| Port blocks, with the shaper where packets come in | Not built. Edges would need a hook to learn a phone's link from its port. |
| Each edge's machine shapes a share of the link | Not built. A link that is booked twice, which is what the drill is there to catch, could not show. |
| A link and all its phones always on one machine | Not built. A phone reaches links of the next section, and roams, so the hall does not come apart. A link as large as cellular needs many machines of phones. |
| A roaming phone's packets go by way of its own machine | Not built. Servers' routes would never change, but each packet would cross the network twice more. |

## Against one machine

Namespaces stood for the machines, with packets of 1,500 bytes. Each pair had the same scenario and seed, and ran once, on six cores of a virtual machine whose host withheld up to a fifth of all its time.
The first row's run on one machine was of the build before this change. Rates were a quarter or an eighth. The waits are noise, and are left out. Each cell is one machine / many.

| Evening | Seats | Machines | Faults | Quality | MB on all links | Fullest second of a wire, over its rate | Promises, by our judge |
|---|---|---|---|---|---|---|---|
| `edge-night`, 90 s | 120 | 7 | The leader, two links, an edge | 0.831 / 0.825 | 595 / 598 | 1.012 / 1.011 | Held / held |
| `wifi-night`, 90 s | 120 | 7 | The same, on radios | 0.790 / 0.791 | 772 / 778 | | Held / held |
| `edge-faults` | 90 | 7 | Edges killed, paused, starved, corrupt and cut | 0.730 / 0.734 | 330 / 329 | 1.014 / 1.012 | **5 broken** / held |
| `random-faults` on edges | 90 | 12 | 22, of origins and followers too | 0.723 / 0.712 | 341 / 340 | 1.017 / 1.015 | Held / held |
| `lossy-night` on edges | 60 | 7 | As `edge-night` | 0.674 / 0.667 | 234 / 241 | 1.006 / 1.012 | Held / held |
| `busy-wifi` | 90 | 7 | The same, with 52 moves | 0.694 / 0.708 | 373 / 379 | | **5 broken / 5 broken** |
| 12 radios and cellular, four edges | 120 | 14 | Two edges, a controller and an origin cut off together | 0.854 / 0.851 | 1,444 / 1,437 | 1.010 / 1.009 | **5 broken** / held |

A wire may save up 12 ms of its rate, which is most of the excess. Promises 1 to 4 and the rules of play held in all. The independent judge passed every run but the last row's on one machine, for one segment that was too low.
Our judge's other three breaches were of one or two such segments, in `busy-wifi` for the same viewer both times. None was traced.

- In the last row phones waited until 3 s after the cut in both runs, but 36 stalls were long on many machines and 8 on one. That run on many also said that it had been held up for 3 s. The slowest waits were longer on many in six pairs of seven.
  We do not know how much of that is the tunnels, the lack of push-back, or chance.
- Edges took 10 to 17% more processor time for each byte in six pairs, and 8% less in the last. Between namespaces, the far machine's work on a packet is done within the sender's call.
- Cutting off and killing a whole server's namespace for 5 s kept every promise, on wires and on radios. So did that of a link with no edges.

**What failed.** A first pair of `wifi-night` ran beside a linter, and three tests at once ran on four cores. All said that they had not kept up, and broke promise 5 or the rule that feeds publish on time.
So did the old test of edges on one machine, once, with its cores 98% busy at the peak. It passed when run again.
The drill of a power cut still passed when the returning server was not told of a link's new rate, so that has a test of its own.

## What real machines will meet

[The first runs on real machines](where-the-time-goes.md#past-the-limits) came after this was written. We built five machines' shares of a venue of 50,000 phones, 900 radios and one cellular link, spread over 114 machines, and played nothing on them.

| Machine | Set-up, s |
|---|---|
| An edge's, with a route for each Wi-Fi phone | 1.0 |
| 500 phones and 8 radios | 0.7 |
| 500 phones on cellular | 2.0 |
| **The cellular link's, with 16,667 paths** | **59** |

- **One link is one machine's work.** That cellular link is 24 Gbit/s, through one `htb` lock, and in and out of one interface. It will not fit, and no seating helps. It must be thinned, or split into several links. Its slow set-up is probably [the kernel's walk of all classes](drill-emulation.md#what-went-wrong), and was not profiled.
- **Packets cost more than bytes** where a machine's network is itself a tunnel. So phones get packets as large as the machines', up to a train. That gives TCP a larger first window, which flatters the wait, and each run notes the size.
- **A shared wire no longer holds back the edges' sockets.** It queues and then drops, as a real one does.
- **The last hop is not shaped.** A phone whose link is on another machine gets the real network's delay twice. So `--network-delays` is refused with edges.
- **A power cut must silence the machine first.** If only its processes die, their sockets may still say goodbye through the tunnel.
- **Rooms** are refused, since nothing tells the nodes of them. Without that field a room's failure plays as a fault on each of its nodes.

## The exact rules

[The manual](../docs/drill.md#on-many-machines) says what to rely on. These are the cases behind it, as of v0.6.0.

`--place` is the machine's position in `--hosts`, from 0. `--start` is about a minute ahead. Clocks need only agree within an hour, or a minute with radios.
The machines need VXLAN in their kernels, and talk on TCP port 6999 and UDP port 6998. Anyone who reaches the latter can send into the hall, so keep them on a private network.

| In the order of `--hosts` | |
|---|---|
| The first | The feeds, the locator and the judge. It gets all the records. |
| One for each controller, then each origin | They share if there are too few. |
| The edges | Or the links, in a scenario with no edges. |
| The last `--crowd-hosts` | The viewers, and the shared wires and radios nearest to them. |

`--server-hosts N` instead gives each of N machines a controller, an origin and an edge, and all the rest to the crowd. In a scenario with `rooms`, each room gets servers of its own.
A link with [several senders](../docs/rooms.md#a-link-with-several-senders) is one wire for each shard, on the machine of its phones. A scenario's link may have `senders` too.
Real machines have needed 4 cores for the first, 2 for a controller and 8 for an origin at 9,000 viewers, 4 for each 300 Mbit/s sent, and 4 for each 150 phones. That was measured without the tunnels.
The verdict has a line for each machine's load. If any one did not keep up, the waits and the quality do not count.

- **Each link is shaped, delayed and counted on one machine**, which all edges' packets for it pass. So no link can be faster than one machine. A full shared wire drops what exceeds 256 packets for a path, and holds no socket back.
- **Phones get packets 50 bytes smaller than the machines' MTU**, up to 16 KiB, or 1,500 bytes if any link is lossy. Give all machines the same MTU: 1,550 for the usual packets. Larger ones cost less, but flatter the waits.
- **The real network's delay adds to the scenario's.** With no edges, `--network-delays` says that your network has the scenario's, and the drill adds none.

With `--power-cuts`, apply each `kill` yourself by silencing that machine and cutting its power within a second, and rerun the command when it is back. The scenario must kill all of that machine's nodes together.
With `--machines` too, the drill cuts off and kills the namespace for you, which loses no unsynced writes.
