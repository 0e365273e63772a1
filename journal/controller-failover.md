# Failing over inside the grants' four slots

**No link turns to a new leader.** Every link sends every controller its batch, so a standby has the reports and the
connections already, and plans the moment that it has the epoch. The price is that each standby decodes all reports. We did not
build the other way, in which links find the leader: it adds a dial and a slot of reports to every failover.

**The gap between plans,** as links saw it, with 9,000 viewers and 20 faults at random moments of a slot (`BenchmarkFailover`):

| The leader is | Machine 69% busy: median / worst | Cores overloaded six times over |
|---|---|---|
| killed | 0.59 / 0.90 s | 0.65 / 1.30 s |
| paused | 0.60 / 0.88 s | 0.78 / 1.91 s |
| sent SIGTERM | 0.50 / 0.51 s | 0.51 / 0.81 s |

At 69% there was exactly one new epoch for each fault. Overloaded, there were 5 to 15% more. The store elects after
200 to 400 ms, in ticks of 10 ms; we tried no other values. We guessed that the 1.91 s was a winner of the election that was not
ready to claim, while the other standby began its 850 ms anew, and cut that wait to 200 ms. At 69% it made no difference
(0.62 / 0.88 and 0.59 / 0.90 s before), and the overloaded column is from before it.

**A leader that cannot reach the links does not hand over: it is replaced.** It may be hung, and cannot know that the others
hear more. So it writes how many links it hears beside each plan, links say when their plan is overdue, and a standby that is better
placed claims. In a small hall with every kind of fault, cuts from peers and from links among them, the longest gap was 0.96 s.

## A healed cut that was not healed

On real machines two of nine failovers took 3.1 s. Both came 5 s after another replica's partition had ended. Cuts of 6.0 s did
not reproduce it; cuts of 7.5 s gave gaps of 3.7 and 7.3 s. TCP retries at about 6.2 s and then at 12.6 s, and the healed replica's Raft streams
were waiting for that. We had set etcd's read time-out to 1.5 s and believed it. In 3.7.4 it does nothing: it is
set on a dialer that another one overrides.

| Option | Longest gap, over 11 cuts of 0.7 to 7.5 s |
|---|---|
| Find etcd's sockets among the process's files, and set kernel time-outs on them (7433b23) | 0.87 s |
| **etcd 3.7.5, which turned out to have mended it** (39bf204) | 0.88 s |

We should have looked at the next release first. `TestReplicasDoNotWaitOnConnectionsThatWereCut` now guards it without a
clock: a socket filter deafens every connection between the replicas for good, and the leader is killed. With the read time-out set to
an hour, no plan came in 60 s.

## When a standby claims

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

### A slot

Every link sends every controller the same batch, 50 ms before the leader's beat. The leader solves, commits
the plan if the epoch is still its own, and only then sends each link what changed in its part. A solve of over 10 ms begins as soon as every edge's batch is in, or 50 ms after the beat.
It does not wait for the reports that say nothing new, which are taken in 200 ms later. A viewer's newest report counts for
3 s. A link has no capacity once its connection has closed, or its newest batch is 1.5 s old or took a second to come.
A path leaves the plan when its phone has reported it down for 0.9 s.

### Who leads

A standby claims a new epoch with a compare-and-swap, and reads the newest plan in the same transaction. The epochs are dealt
out in turn: of three controllers, the first by name may claim only 1, 4, 7 and so on. So no two ever lead the same one, even if the store loses a claim.

| It claims when | Which covers |
|---|---|
| its replica wins the store's election | a leader that is killed, paused or cut from its peers |
| no plan has been stored for 850 ms | a leader that hangs, or is cut from all links; any failure with an existing etcd |
| most links say that they get no plans | plans that are stored but not sent, as on a slow disk |
| it hears a tenth more links than the leader, and over a tenth of them get no plans | a leader that is cut from some links |
| the leader says that it is tired, and the standby is not | a leader that is short of processor time |
| the leader resigns | SIGTERM |

A wrong suspicion costs an epoch and nothing else. Nobody leads until links have been heard for 1.1 s, so a controller
that has just started or woken cannot plan the house away. After a silence of all links, a standby gives the leader a slot to go on, once for each plan.
