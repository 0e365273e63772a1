# What the research on fenced failover means for us

No election can keep an old leader from acting: it may be paused between checking that it leads and sending. Chubby's
sequencers, OpenFlow's `generation_id`, P4Runtime's `election_id` and Kafka's controller epoch all give the same
answer: **the resource checks the token.** We have two resources, and both check.

- **The store.** Every plan is a transaction on the condition that the epoch is still the writer's. Jepsen found etcd's
  transactions strictly serializable and its locks unsafe, so leadership is a compare-and-swap and not a lock.
- **The link.** It honours only the newest epoch that it knows. A resumed leader can hear "success" for a commit made
  before it was deposed, so the store's check is not enough.

**A token alone does not stop double-booking.** The old leader's plan and the new one's are each feasible, and each is
the newest when it arrives. A link that added them, or began a fresh budget for the new epoch, would send twice its
capacity in that slot. So a link replaces its whole table in one step, and keeps one byte budget a slot across epochs.

**A token is only as good as the memory of it.** A link with an old disk would accept an old epoch, so at every start
it learns the epoch from a majority instead. Raft assumes that disks do not go back in time either: in a trial a replica
with an empty disk voted, 14 acknowledged plans were lost and the epoch fell from 18 to 11. So founding a cluster is an
explicit, one-time act, and such a replica rejoins as a learner.

**Failover has a deadline.** Grants last four slots, 2 s, counted on monotonic clocks from before their plan was made.
These gaps between plans were measured before the project, on three processes with the leader killed:

| | Median | Worst |
|---|---|---|
| **etcd, compare-and-swap on an epoch key** | 0.55 s | 0.85 s |
| hashicorp/raft | 0.77 s | 1.06 s |
| etcd's stock election, with its shortest lease | 1.86 s | 2.37 s |

The stock recipe is the obvious choice, and with it grants expire first. Since safety rests on the fence and not on a
lease running out, a standby may claim as early as it likes: a wrong suspicion costs an epoch, never a promise.

**Fail static, then fail low.** Orion changes nothing until a new controller has rebuilt its intent. Likewise a new
leader goes on from the stored plan while reports come in. With no leader at all, everyone falls to the lowest rung,
which needs no coordination.
