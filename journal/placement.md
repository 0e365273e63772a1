# Which edge sends on a link

One cost covers both aims: the squares of the edges' loads, plus the pairs of one phone's paths that share an edge. A link moves only if that lowers the cost by
more than a threshold, so moves end when the crowd stands still. Backups are the same placement without each edge in turn, which is what leaves room for one to die.
Neighbours are learned from reports. On rings numbered at random, under 7% of two-link viewers depend on one edge.

## Judging a sender

At first an edge lost its links only by its own word, or when most of all its phones had left. A tester found [four faults that this missed](bugs/T4-2-senders-that-seemed-well.md).
An edge cannot tell whether it serves well, and an empty one always seems to. So the leader compares edges by what their phones get, and asks for evidence before it gives links back:

- A link moves to an edge only once its phones have connected there. A try that fails costs them nothing.
- An emptied edge fetches every camera by itself, until it keeps up.
- A slow port shows only under load, so such an edge is still tried again, ever more rarely. Each try cost its one-link fans a segment or two at the lowest rung, and once a stall of 1 s.

## Overload

Emptying an overloaded edge overloaded the next, with its handshakes and its load. Links then went round for ever. Now such an edge sheds a twelfth of the hall's links at a time, in good order,
and only to edges whose busiest worker is under 60% busy. It is emptied at once only if it fails its fans and all others are under 40%.

Simulated: 450 phones on 24 radios, with a goal. Each cell is the wait at p99 and the quality. With ample cores they are 0.08 s and 0.868.

| Cores of the three edges | Emptied at once (a8cf9407) | Shedding alone | Both, as chosen |
|---|---|---|---|
| 0.2, 0.22, 0.25 | 15.0 s, 0.31 | 0.28 s, 0.45 | 0.30 s, 0.46 |
| 0.15, 0.3, 0.3 | 2.5 s, 0.34 | 0.23 s, 0.48 | 0.32 s, 0.62 |
| 0.1, 0.2, 0.2, which is too little for the lowest rung | 28.7 s, 0.29 | 20.6 s, 0.31 | 19.2 s, 0.29 |
| 0.1, 1, 1 | **0.24 s**, 0.85 | 1.04 s, 0.81 | 0.68 s, 0.84 |
| 0.03, 1, 1 | 1.03 s, 0.84 | 1.04 s, 0.83 | 1.04 s, 0.84 |

So one weak edge among idle ones is relieved a little later than it was.

## When not to move

A new leader had counted nobody for its first 4 s, and balanced an empty hall. In `edge-night` it moved the two fullest links at the goal, and four fans stalled for over 1 s.
It now waits for its first count, and no link that is short of slack moves for balance.

## Roaming: not built

Radios between which phones roam might be better on one edge. The most that this could gain is the difference from a venue with a single edge:

| Simulated | One edge | Two or three |
|---|---|---|
| Half of 400 phones roam | 0.081 s, 0.945 | 0.077 s, 0.945 |
| `wifi-night` without the edge's death, seeds 1 and 2 | 0.936, 0.938 | 0.935, 0.938 |
| Its wait for the fans of the radio that dies | 0.75 s, 0.50 s | 0.54 s, 0.99 s |

That is within the noise, so the placement ignores roaming.

## When links move

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

Each plan names one **sender** for every link, and a **backup**. The leader keeps the edges' loads even, puts the links that one phone
reaches on different edges, and spreads each edge's backups over all the others. It learns which links are neighbours from phones' reports.

| The edge is | The leader finds out from | Its links move after | They have no grants for |
|---|---|---|---|
| Stopping or drained | Its own word, or the operator's | 1.5 s, a twelfth of the hall's at a time | Under 0.1 s |
| Short of processor time | Its own word | 1 s more, and only to edges that are under 60% busy | Under 0.1 s |
| Killed | Its closed connection | 0.5 s at most | 1.5 s more |
| Paused, cut off or without power | Its silence | 1.5 to 2 s | 1.5 s more |
| Getting video late or not at all, unlike the others | Its own word | About 2 s | One slot |
| Serving wrong bytes, out of phones' reach, or behind a slow port | Its phones, which leave it or get little | About 2 s | One slot |

In a planned move, phones first connect to the next edge, and change over when the link does. It costs no stall and no rung, and a tap at that
moment waits about 0.1 s longer. If most phones cannot reach that edge, the move is called off. The next edge starts from the last one's estimates.
A single link also moves when most of its phones have left its sender. Phones whose tickets have no secret count only once an edge has no connection left, which takes about 10 s.
After a fault of the origins or the cameras, the edges have 6 s to recover before one of them is blamed.

An edge that returns gets links back after 2 s, or 10 s if it failed its phones. That wait doubles with each failure, up to a minute.
A link that is running late is not moved for balance. A drained edge is used again if all the others fail their fans.
