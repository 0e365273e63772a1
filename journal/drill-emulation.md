# How the drill emulates a venue

**The problem.** Match night is 17 Gbit/s over 22,000 shaped paths, and is played dozens of times a day, often beside
smaller drills. The emulation must be cheap, quick to set up, leave nothing behind, and not flatter the wait. It must
also work on machines that have `tc` and little else.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Cleaning up | Namespaces with no names, held by open files. Children get SIGKILL when the runner dies. | `ip netns` names outlive `kill -9`, and collide between drills. A PID namespace for every node would make each one's metrics read process 1. |
| The phones' side | One veth from each link straight into one namespace that owns all phones' addresses by a single local route. | A bridge or a router in between is one more hop for every packet. |
| Neighbours | Both ends of a veth share a hardware address, with ARP off and a made-up gateway. | Static ARP needs 22,000 entries in a table that all namespaces share, and whose limit only the real root can raise. |
| Losing packets | A classic BPF filter on `clsact` that answers "stolen". | nftables and tc's drop action are missing on some of our machines. A full queue, a blackhole route and "shot" all tell the sending socket, which a cut wire does not. |
| Who leads | The controllers' own records. | Asking a controller hangs when it is paused, which is when it matters. |

None of the rejected ones was built; they were ruled out by reading the kernel's configuration and its rules.

## What went wrong

- **Set-up takes 4.5 s for Kestrel Hall, and I guessed the wrong cause.** A Go profile put 86% of 5.4 s in adding
  `htb` classes. I blamed the rate tables that the library sends, and leaving them out gave 4.5 s. `perf` then showed 70%
  in `flow_indr_dev_setup_offload`: the kernel walks a list of every class on the machine for each new one. It cannot be
  avoided, so it now runs while the nodes start and the cameras fill their first 4 s.
- **The first run played everything and was judged to have played nothing.** A struct embedded the scenario's event,
  took over its `MarshalJSON`, and so lost each tap's index.
- **New connections were starved on a busy link**, 420 kbit/s beside old ones' 2,330, which made the nginx baseline
  look five times worse than it is. See [drill-baseline.md](drill-baseline.md).

## Checks

Rates under a flood, as payload: a path of 4,000 kbit/s carried 3,859, one of 2,000 carried 1,827, and a link of 20,000
carried 19,015. Headers are 4.4%, and a path's first train of packets is free. A train is therefore at most 1 ms of the link's rate, between 4 and 16 KiB.

Delay, jitter and loss have [a page of their own](drill-delay.md).

The crowd runs 750 viewers to a process. Other sizes were not compared.

## Many machines

A shaper must know which phone a packet is for, but a real network carries only the machines' own addresses. A tunnel for
the phones' addresses would have added a cost to every packet and a thing to set up. Instead each phone binds a block of eight
ports, and the same `u32` hash reads the port in place of the address. Eight, because a phone that reconnects
cannot reuse a port whose last connection is still closing.

A fault on `leader` must be applied by exactly one runner, and runners may exchange nothing but records. So the
controllers' machines send theirs to each other as well, and each works out the same answer.

The runs, the failed ones too, are in [this entry](scale-whole-segments.md) and [this](real-machines.md).

## A wire that fell short of its rate

On a slower machine, 85 to 90% busy, a full house with one goal waited 0.25 to 0.5 s, whichever way the crowd's threads were
arranged. We took the links for starved, and gave them wider windows: the median wait doubled. That is the mark of a queue on the
wire. Longer trains, which need fewer timers, cured it, but those are a gift to every path. So we suspected the shaper: a link's
class could save up only 2 ms of its rate, and whatever a timer is late beyond that is lost.

| That machine, in turn | Wait p50, s | p99 | Quality |
|---|---|---|---|
| A link saves up 2 ms | 0.155, 0.122, 0.108 | 0.77, 0.49, 0.49 | 0.782, 0.790, 0.797 |
| **12 ms** | 0.120, 0.061, 0.058, 0.058, 0.068 | 0.70, 0.20, 0.17, 0.17, 0.22 | 0.779, 0.808, 0.810, 0.816, 0.804 |

The first of each row ran on a machine that had just started, where all our runs are bad. Three of the later ones had the batch scheduling policy, which made no difference.

**This gain is the emulation's, not Kestrel's.** The baseline has it too, and `v0.1.0` is [also measured with it](versions.md). It
flatters little: a link still carries at most 1.2% over its rate in any second, paths are held as before, and with idle cores and 2 ms
the wait was already at its floor.

## How each event is applied

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

```
studio, locator ─┐                       ┌─ edge ═╦═ wire: htb ════════╦═ phones, up to
origins ─────────┼─ backhaul (unshaped) ─┼─ edge ═╬═ wire: htb ════════╣  500 in a process
controllers ─────┘                       └─ edge ═╩═ radios: NFQUEUE ══╝
```

Each node has a network namespace. Neither the nodes nor the client have a hook for the drill.

A **wire** is an `htb` class at the link's rate, with a leaf at each path's ceiling. All edges' packets pass the same one. A phone has an address
on each wire that it reaches. A full wire holds back the edges' sockets, and drops nothing.

A **radio** is the simulator's model of airtime, for which real packets wait in a netfilter queue. It does not hold back the edges' sockets, and drops
what exceeds 512 KiB for a phone. A phone has one address, and its app is told of no roam. A process tells the edges where phones are, through
the locator's real interface. `go test ./lab/drill/emulate -bench Radio` compares TCP's goodput with the model: within 0.1% for the radio, and 1.3% for each phone.

| Event | How |
|---|---|
| `move` | A wire's leaves change, and the phone is told unless the move is silent. A radio drops what it held for the phone. |
| `rate` | The class's rate changes, or at 0 every packet is lost. Unless it is silent, the edges' venue files are edited and they get SIGHUP. |
| `busy` | The radio has less time. |
| `kill` | SIGKILL. An `old` disk is a copy from just before time 0. |
| `pause`, `starve` | SIGSTOP and SIGCONT, once or in every 100 ms. |
| `cut` | Filters lose the packets both ways. |
| `corrupt` | The edge's video is altered in the crowd's process, between the TLS and the viewer. |

The **baseline** has nginx on each edge, with TLS. Its players fetch whole segments, about 5 s behind the camera, and start on the first part. They spread
over the edges at random, and try the next when one fails. They cannot seek, and check no bytes, so a `corrupt` edge falls silent instead.

### What differs from a real network

- **The whole round trip is on what phones send.** Jitter does not reorder, and loss is of single packets, each way. The delay is netem's if the kernel has it
  (`make netem` tests that). Otherwise it is NFQUEUE's, up to 2 ms late. Radios add about 1 ms. `--no-delay` leaves out delay, jitter and loss.
- **Packets move in trains** of up to 32 KiB on a wire and 16 KiB on a radio, or of one or two packets where there is loss. A phone sees no byte before
  its path's ceiling allows, but on a wire TCP acknowledges a train at once.
- **Phones read every 4 ms**, and those in one process share the work of hashing.
- **An edge's processor time includes most of the shaping.** TCP's work on a packet that NFQUEUE held is counted as the runner's.

## How it differs from a real network

A **wire** is an `htb` class at the link's rate, with a leaf for each path. It holds back the edges' sockets, and drops nothing.
A **radio** queues real packets and releases them by airtime. It does not hold back sockets, and drops what exceeds 512 KiB for a phone.

- The whole round trip is added to what phones send, and jitter does not reorder. Without netem in the kernel, packets may be 2 ms late.
- Packets move in trains of up to 32 KiB, and phones read every 4 ms.
- An edge's processor time includes most of the shaping. Edges and controllers go ahead of the phones for the cores.
- The backhaul is not shaped, except by `make supply`.
