# A room fails as one

**The problem.** 5,000 fans watch 1.5 s behind live from four edges in two rooms, a third of them on cellular. A room goes silent as most tap one replay.
Simulated, the slowest 1% waited 1.1 s. No node knew which servers share a room.

## Where the seconds went

Traced in halls of 1,000, with the room cut at time 0. The least is what the protocol's own times allow.

| Step | Was | Least | Now |
|---|---|---|---|
| A fan who taps notices | Twice a round trip and a part, then 0.2 s | A round trip, then 0.2 s for TCP's repair | Once the backup has answered: a few tens of ms over the least |
| A live viewer notices | 0.9 s of silence and two round trips | 0.5 s of silence, then 0.2 s | 0.7 s and a round trip, if it is short of video |
| Dialling | Three round trips. **A third of the backups were in the lost room** | Three round trips, beside the wait above | The same |
| Video at the other room | Half of it came through dead relays | No change | No change, but for 20 ms on the lost origin |
| A new leader | 0.3 s, and in nobody's way | | The same |
| The backup's budget | Spent by 1.0 s. **The loan came at 1.3 to 1.4 s** | 0.75 s, when the sender's claims lapse | 0.55 to 1.05 s |
| The fence | From 1.5 to 3 s. **Served by seniority, so the last fans starved for 1 s** | Costs rungs only | Costs rungs only |

So the leader, the caches and the fence's length were not the cost. We had expected all three.

## What each change gains

Covered wait at p99, and that of the struck, in seconds. One hall with cellular whole, which is in room 1:

| | Room 0 lost | Room 1 lost |
|---|---|---|
| Before | 1.07, 1.37 | 2.33, 2.44 |
| Backups in the other room, and a relay tree for each | 0.31, 0.35 | 0.65, 0.82 |
| [Three senders](shards.md) on cellular | 0.54, 0.65 | 0.43, 0.54 |

Shards halve the worst case and make the best worse, since either room now has some of cellular. Then six other halls, cut at each tenth of a slot, and half with the leader.
Only a viewing's start and its stalls in the 6 s after the cut are counted. 1% of the viewings of whole evenings would be 150.

| Each row adds to the last | Over 0.3 s: playing | tapping | Over 0.8 s |
|---|---|---|---|
| The backup is offered the whole link | 137 | 146 | 38 |
| Deadline order while it waits for the fence | 68 | 135 | 1 |
| An edge past its longest quiet counts as missing | 36 | 135 | 1 |
| TCP's repair counts from the tap, or from the end of that quiet | 20 | 70 | 0 |

The offer by itself took three other halls from 0.76, 0.98 and 0.53 s to 0.56, 0.60 and 0.54. What is left is mostly fans on cellular who tap in the 0.6 s after the cut. They wait 0.45 to 0.6 s, which is the repair time and five round trips.

## The whole evening

5,000 fans, simulated on three seeds. Half a minute before the room, four radios die, and their fans crowd onto full neighbours.

| Seed | Covered wait p99, s | Of those whom the room struck | The same, without their earlier and later stalls | Of the worst dead radio's fans | Quality | Breaches of promise 5 |
|---|---|---|---|---|---|---|
| 1, before | 1.10 | | | 2.7, or the room's | 0.925 | 7 |
| 1 | 1.22 | 1.36 | 0.34 | 3.7 | 0.923 | 28 |
| 2 | 0.40 | 0.44 | 0.29 | 2.9 | 0.921 | 24 |
| 3 | 0.50 | 0.71 | 0.36 | 3.9 | 0.922 | 14 |

**The aim of 0.3 s, 0.8 s and no breach is missed.** [Later work](faults-at-one-second.md) has newer figures. The radios now decide it: all but two breaches fall within 13 s of their death, and none in the room's absence. Seed 1 had none, and 0.81 s, on an earlier build of the same design.
1% of the viewings is about 120. Those over 0.3 s were 56 to 133 by the radios, 61 to 116 by the room, and 33 to 38 on cellular as the house filled, where a phone is granted more than its path carries.

## What failed

- **Counting a silent sender's phones only once** in the loan helped if the plan fell late in the dials, and not if it came as the first few arrived. The offer replaced it.
- **A backup that takes the link when the sender's claims lapse**, with no word from the leader, was not built. Two edges that hear the plans and not each other would both fill the link.
- **Dialling sooner after a tap** failed the test that an edge which is 150 ms late costs no dial. Dialling a round trip later in all cases passed that, and gained nothing over leaving the dial alone.
- **Half the weight for two paths in one room** parted them no better than chance. A single move could not outweigh the balance.

## Not done

The origin in an edge's own room is not preferred, so half of a room's video crosses from the other. Phones on a ring of links still have both paths in one room up to a quarter of the time, since placement moves one link at a time.
