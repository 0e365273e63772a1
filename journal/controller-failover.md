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
