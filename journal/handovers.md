# Handing a link from one edge to another

## The fence

A ledger knows nothing of another edge's. So the stored plan carries the invariant: unless a link is pending, no edge but its sender holds grants for it.
The old sender is released by its word that it has accepted a plan without the link, or by the expiry of its grants. A closed connection is neither, since an edge that is cut off goes on sending.

The simulation checks at every acceptance that no other edge holds grants, and at every slot's end that all edges together kept to one budget. Each rule has a mutant that it catches.
One storm aims its faults at planned moves: 1,000 seeds struck 2,146 final plans.
With [the edges' claims](bugs/n-link-1-guests-beside-the-sender.md), both storms held on 5,000 seeds each, which struck 10,404.

## A planned move

At first (5d111189) every move had one plan with no grants on the link. One-link fans fell to the lowest rung, the others were squeezed onto their other links, and all climbed back a rung a slot.

| Option | |
|---|---|
| The old edge releases the link by a message, and the leader passes that on | Not built. The gap would be shortest, but there are two more messages, and a pending plan could have grants at either edge. |
| An extra plan as soon as it has released | Not built. The plan before it still lacks the link. |
| **The final grants last just under one slot** | Chosen. The next plan needs only the batch that it waits for anyway. The gap is 25 ms, plus the solve and the commit. |

Phones are called to the next edge first, and the final plan waits until seven in eight are there.

Simulated, seed 1, by quality:

| | A small hall, one kill and return | `edge-faults` | `wifi-night` |
|---|---|---|---|
| Before | 0.909 | 0.897 | 0.910 |
| Planned moves with no gap, and shared grants that end 40 ms early, so that a dead edge's are over by the fourth plan and not the fifth | 0.920 | 0.915 | 0.915 |
| The stored plan says how long a link must still wait, so a new leader does not begin again | | | 0.917 |

**A wrong guess:** that the solver's slow climb was the cost of a kill. The hall's grants are back within a second of the links'. The solver was left alone.

## Under load

That was enough in a quiet hall, and not in a full one. Here each edge in turn is drained, every 8 s, through a goal. Each cell is the wait at p99, the stalls of over 1 s, and the quality.

| | 900 fans on full wires | The same, one wire at a third | 300 on Wi-Fi that tells no rates |
|---|---|---|---|
| No drains | 0.06 s, 0, 0.898 | 0.07 s, 0, 0.899 | 0.83 s, 2, 0.860 |
| As above | 0.97 s, 14, 0.864 | 1.64 s, 43, 0.858 | 0.63 s, 9, 0.823 |
| The next edge inherits the link's capacity | 1.15 s, 22, 0.862 | 1.39 s, 30, 0.859 | 0.65 s, 12, 0.838 |
| And the paths' rates | 0.89 s, 12, 0.860 | 1.45 s, 36, 0.856 | 0.18 s, 0, 0.835 |
| **And the old edge sends no video once its grants have ended** | 0.10 s, 0, 0.890 | 0.11 s, 0, 0.887 | 0.24 s, 0, 0.845 |

The forgotten estimates were the suspect. They did triple the grants on the slow wire for 5 s, but were not the main cost. The old edge went on finishing segments while the new one began, at 132% of the wire in a drill, so
every new connection started into a full queue. A full-size drill also broke the shared budget once, and this overlap is the likely cause.

The Wi-Fi column is noisy: its last row read 0.66 s, 10, 0.826 after later changes to the radios and to placement.

For a time the old edge repeated its final grants to phones during the gap. A tester pointed out that it told of grants that it did not honour. Now the phone keeps the one that it has.

## The fence, and what a phone does

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

A plan gives no grants on a link while its last sender may still hold some. In a planned move, the old edge's final grants end just before the next plan, and
it has said that it accepted them. Otherwise the link waits until that edge has accepted the new plan, or its grants have expired. A closed connection is not
enough, since the edge may still be sending.
The senders are stored with the plan, so a new leader goes on with a handover where the last one left it.

Fans do not wait for this. Any edge finishes the segments that a phone has begun and serves the lowest rung, on any shared link. An edge that is not the
sender gives a phone no more than that rung needs. All such edges together have a quarter of the link. If their phones need more, the next plan lends it, as far as the sender can spare it
beyond its own phones' lowest rung. An edge that hears no plans takes what it needs.

### What a phone does

A phone needs the list of edges, and not that of the links. It dials any edge, which tells it the link, the sender and the backup. To change edge it
opens a second connection, and keeps the first until the second has been welcomed. It does so:

- when the plan names another sender, or is about to;
- when its edge closes the connection, is silent for about 0.9 s, or sends bytes that fail their check. It then goes to the backup;
- after about 0.25 s, when its edge is silent, a part is overdue and no other path is good, as at a tap;
- when its edge has lost the controllers. It then tries every other edge in turn, and after that one every 10 s. If that edge loses its video too, it takes any that has some.

## The timings as built

An edge that returns gets links back after 2 s, or after 10 to 60 s if it had failed its phones. One whose video came slowly stays empty until it has kept up with a camera.
A phone leaves a silent edge within a second, or within four if its other paths carry it meanwhile. Any edge finishes its segment and serves the lowest rung. The sender leaves such edges the room that their phones need.

## The exact rules

[The manual](../docs/edges.md) says what to rely on. These are the cases behind it, as of v0.6.0.

**A link is never booked twice.** Its next sender gets no grants until the last one's have been given up or have expired.
Fans do not wait for that. A phone with no other path leaves a silent edge within a second, and tries a third if the backup is silent too. Any edge serves it the lowest rung. Its place on the link is kept for 5 s meanwhile. The next sender leaves that much of the link unused, since the silent edge may be only cut off.

Edges also tell each other what they use of each link, at their `address`. So they share [one budget](../docs/promises.md#their-exact-sense) even with no controllers.

While the controllers are down, viewers who were watching have priority, also at the next edge. Free places go to the others in the order in which they came. If a link falls short, as when a crowd roams onto a radio, the last to come stall or wait, and on a wire they get their places back before any newcomer.
A newcomer may wait beside idle room for 5 s after an edge falls silent, or for 32 s at an edge that has just lost all other servers.

### An edge that is removed or renamed

An edge that still runs after it has left the venue file sends phones and stock players to the others, and after 2 s no video. It learns that from the controllers, and remembers it across a restart. It is then not ready, and says why. Until they have spoken, edges whose venue files differ share each link, as others do.

Only one process at a time gets the grants of an edge's `id`, and the status warns of a second. If you rename an edge or move it to another machine, the new process gets them after 2 s. A link moves there only once most of its phones know the new address. The old one sends phones on or, if there is no other edge, serves the lowest rung on a fifth of each link until you stop it. Controllers know the new machine by the address that it calls from. If that is neither its `address` nor its `public`, it waits until the old process has stopped.

### A partition between servers

An edge that reaches one origin and not another has any edge that reaches both carry that connection. Fans then notice nothing.

If no edge can, a camera or a replay may be on only one side, and the plans on the other. An edge that misses an origin tells its phones which cameras have stopped there, and which names it has never heard of. They ask the other edges, and move to one that shows the video, signed by an origin.
That can cost one stall of a few seconds, and up to a minute for a camera that was off for long. They play the lowest rung if that edge has no plans, and return once their sender has the feed.
Pages and the gateway list what either side has, but for what one has withdrawn.

The sender lets only as many go as the link has places for, counting a whole place on each link of a phone, and sets those places aside, also across its restart. The rest wait.

Stock players [do not move](../docs/players.md#stock-hls).

### Limits

No edge can tell a server that is cut off from one that is dead. So:

- **In a full partition, each side may fill a link.** Only one side has grants, and the other serves the lowest rung to all who reach it. Apps and pages move so that the sum stays within `kbps`. Stock players and hostile phones may stay, and each side then sends up to that much, as far as the wire carries it. They share one budget again within a second of hearing each other.
- **A killed app can keep its place** while a server is dead and its camera is off, since it may have moved beyond a partition. That lasts 32 s. With no controllers, it lasts until they, the server or the camera return.
