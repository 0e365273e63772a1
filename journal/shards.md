# A large link has several senders

**The problem.** A link had one queue, on one core of one edge, which sends about 2 Gbit/s. A race meeting's cellular link is 24, and all its fans lost their edge at once.

| Option | |
|---|---|
| Several senders in the plan, each with a part of one link's budget that the leader moves | Not built. It needs a second fence for each change of a part, and every rule of loans, places and estimates again for several senders. |
| The operator splits the link by subnet | Not built. A carrier's NAT decides the addresses. |
| **The topology cuts it into shards, each a link with an equal part of the rate and of the tickets** | Chosen. The ledger, the fence, the solver and the phone are unchanged, and no message is new. |

The price is that shards do not lend to each other. Records, the status and drains still know one link.

## Promise 1

A storm in two rooms gives each link two or three senders. At every plan and every change of capacity, what all edges declare for shards with grants in force must fit the link's true rate. So must their bytes in any four slots.
Six mutants are each caught within 18 seeds, among them a shard with a quarter too much, and a fence for only the first shard.

Two faults of the records were found on the way. In the slot in which a rate was lowered, an edge counted the others' shards at the new rate. And our judge took a lost room's edges, which stay on their last plan, to owe the whole link's grants.

A drill found a third fault. Validation wanted room for 16 viewers in each shard, so edges refused a file that lowered the rate, and went on at the old one. Only `init` now checks a shard's size.

## A change in their number

The number first followed the rate at each reload. On real processes, with two of four edges reloaded from three senders to one, a link of 12 Mbit/s was granted 14.4 for as long as that lasted.
With only the controllers and one edge reloaded, three fans in four had no grant, and two sound edges were emptied as unreachable.

| Option | |
|---|---|
| A reload refuses another number | The edge would go on at a rate that has been lowered. Restarts in turn would mix the numbers all the same. |
| The leader caps each shard at its own file's part | Not built. It would shorten the breach to the life of a grant, and leave fans on shards that the leader does not know. |
| **`init` keeps the number that the nodes last had** | Chosen. A change of rate is a reload, as it was before shards. Another number takes `--change-senders`. |

Nothing checks that the venue is then really stopped, and an `init` into a new folder knows no earlier number.

## One address

Before a ticket has been seen, a connection first went to a shard by its address, and a stock player stayed there. A crowd behind one NAT would then have had one shard's handshakes and rate.
Connections now go by their port, and each stock request by its ticket.

## A wire that slows silently

A link tells a slow wire from weak paths by holding back, and seeing whether its paths speed up. A shard's do not, since the other shards fill the room. And a shard that looks for more always finds it, by taking it from them.
Simulated: 380 fans on a wire that falls to 40% for 25 s, with four senders, on six seeds.

| | Covered wait p99, s: least to most | Stalls over 1 s | Of those, in breach of promise 5 | Quality |
|---|---|---|---|---|
| One sender | 0.9 to 1.6 | 46 | 0 | 0.811 |
| Four, as any link | 1.9 to 4.2 | 380 | 128 | 0.821 |
| They look for more gently (g) | 1.4 to 4.1 | 118 | 75 | 0.824 |
| g, and the leader books all by the lower quartile of their estimates (b) | 0.3 to 2.2 | 47 | 10 | 0.816 |
| g, and they believe a fall with no trial (c) | 0.9 to 2.5 | 136 | 18 | 0.820 |
| c and b | 2.0 to 2.6 | 494 | 0 | 0.771 |
| **c, g and b** | 0.4 to 2.0 | 139 | 0 | 0.782 |
| Those, with steps of an eighth | 0.3 to 2.6 | 138 | 0 | 0.784 |

Only the rows with both c and b kept the promise. Leaving out the trial cost nothing when 50 to 90% of the paths faded instead: quality was 0.919 either way.
Four senders still stall three times as many fans in the first 3 s as one does. So by default a link stays whole while one core can send it. The cure would be one estimator for the wire, which sees all shards' deliveries within a round trip.

## In the drill

On many machines each shard is a wire of its own, on the machine of most of its phones. Every edge's packets for those phones cross it, so a shard that is booked twice shows, but shards do not compete. On one machine the link is one wire.
For 50,000 phones on 114 machines, a machine with one of cellular's 24 shards is set up in 0.4 s. The one that had all 16,667 paths took 59.
