# The check of levels, rooms and shards for v0.6.0

Tried on real processes on one machine, by someone who had not written them. No crowd had over 120 phones.

## Two drills

Both were judged by the lab's judge and by one that shares no code with it. Each found all five promises held.

| Drill, 50 s | Faults | Wait p99, s | Quality |
|---|---|---|---|
| `busy-wifi`, 90 phones on 6 radios | An edge and the leader killed together, an edge paused, a third cut from the controllers as the leader paused | 1.24 | 0.62 |
| `two-rooms`, 120 phones on 5 wires, two with several senders | A wire lowered to a quarter, a room cut off for 10 s, an edge paused | 0.24 | 0.76 |

## By hand

70 Go phones watched on four edges, two radios and three wires, of which two had shards.

| Tried | |
|---|---|
| Folders and a store from before levels and shards, with a link of 3 Gbit/s, a radio and an edge drained | Held. All three drains stood, on every shard. |
| A link with shards drained, and a room's edges drained | Held. The status and the report showed one link, and counted the fans on radios. |
| One room frozen, and then the other killed | Held. The report had no stall. |
| An edge restarted while another was paused, with 50,015 places, and then left alone | Held. It knew every phone's radio. |
| One ticket on 12 radios | 10 screens had the top rung for their first granted segment. After that it was 1 to 3, as before levels. |
| 26 ways to write `rooms` and `senders`, most of them wrong | Each mistake was named, but for the two below. |
| A false alarm of lost plans | None after an upgrade with one controller behind, a stop of all, two killed, a member replaced and brought back with its old disk, or a disk restored to the earlier release's. A move of the store was only read. |

## Found

| | |
|---|---|
| **A reload that changed the number of shards broke promise 1** until every edge had it. By default a change of `kbps` did that. | [Mended](shards.md#a-change-in-their-number) in `init`. |
| A room with two witnesses of four or five can never pass `can-stop`, and nothing said so beforehand. The manual's own example is one, if each node has a machine. | `init` now warns. Choosing witnesses by room would be better, and was not built. |
| A pattern that starts with `*` and has no quotes, and examples left under `rooms: []`, gave only the parser's error. | Both are named now. |

## The checks and tests that changed

- The judge lets a viewer have a grant from each edge in one plan, and adds them all to the link's load. The independent judge has the same rule. It also refuses two from one writer, which the lab's has never done.
- The judge owes a plan's grants shard by shard. That asks no less of a link with one sender.
- A slot's record counts other edges' shards at their rates, so the whole link's declaration is not an edge's own word. The judge's new check of each shard, and the simulator's sum against the wire's true rate, cover that.
- The simulator takes a radio's rungs from the edge that dealt them, and holds their sum to the committed budget. No check was removed.
- No changed test was weakened. The rooms' fixture in `internal/venue` now has its origins on the controllers' machines, and its earlier layout is a case of the new warning.
