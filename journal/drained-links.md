# A drained link as the last resort

**The problem.** A link that an operator had drained offered the plan nothing, as if it were dead. A tester found two results, with no fault:

- Stock HLS players with no other way were told to wait, and got 503 for as long as the drain stood. Phones hid this, since they lived on the link's idle bytes.
- Fans who reached two links were planned on the other one alone, where they took places from fans who had no choice.

| Option | Verdict |
|---|---|
| Serve waiting stock players from idle bytes, like phones | Mends only the first. Not built. |
| Plan the links in service first, with those who reach a drained link last, and put the rest on that | If the drained link is full too, a fan who watches loses its place to a newcomer. Not built. |
| A new flag in the link's status | Changes the wire. `Draining` with an offer above 0 says the same. |
| **Give out places as if nothing were drained, then move off all who fit** | Nobody loses a place, and the drain ends whenever all fit elsewhere. Both are checked against the min-cut twin in 5,000 random venues. |

Those who stay get the lowest rung. Three details matter:

- A phone avoids a link that says that it is draining, whatever its split, and every link owes a phone with a grant the lowest rung. So those who stay
  would still crowd the full link. The drained link therefore asks only those to leave who have no share of it.
- Most viewers are split over their links. Each one's place is first gathered on the drained link, or all would hold a part of the room, and none could leave.
- Radios are planned before wires. A viewer on a drained radio keeps its place there, and is offered what the wires have left after all others.

| Real processes | Before | After |
|---|---|---|
| Segments served to a stock player on a drained link, of 12 | 1 | 12 |
| Stalls over 1 s in 40 s among 30 fans of the other link, two runs | 41, 57 | 0, 0 |
| "Needed by", of the 30 who reach both | 13 | 26 |

Plans with no drain are as they were, and no pinned simulation changed. An older edge offers nothing, as before. An older controller takes the offer
at face value and leaves the fans there, whom its status counts as dependents. The playbook upgrades controllers first.

The night of the alerts had used this bug to raise `KestrelFansWithoutCapacity`.

## Stock players and a full neighbour

Where each link is an edge of its own, a drained one sends its stock players to a neighbour. They have no path there beforehand, so the solver cannot hold them back.
With the neighbour full, two players went 6 and 7 s without video, and the status said "safe to stop".

| A neighbour is a spare if it has | Result |
|---|---|
| Room for one more | With room for one of two, both moved. One then waited for good, and the status said "safe to stop". |
| **Room for all the places of the drained links beside it** | Both stay and play, and the link is "still needed". They move once there is room. |

That was not enough, as a tester's 10 players showed. They moved to an empty neighbour, the drained link then held no places, and so a nearly full neighbour became a spare too
and was sent them all: 11 requests timed out in 20 s. So a drained link keeps to the spares that it has. If it loses them, it serves its players for 8 s, so that they are counted again.

A link that is stopping still sends its players to any neighbour that is up or, if it was drained first, to any with a free place. And a drained link that works now counts as better than one that is set aside for want of video.
