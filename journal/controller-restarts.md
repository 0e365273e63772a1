# A restart keeps the disk and the membership

This replaces [rejoining as a learner](controller-disks.md). The rules are in `docs/controllers.md`, and the argument is at the top of
`internal/core/controller/rejoin`. It landed as `5730fda`.

## The problem

At `7725995` every controller that restarted wiped its disk and had itself removed from the cluster. So an ordinary restart was a lost
disk for a moment, and shrank the quorum. Tests on real processes showed two of five acknowledging plans, an old disk losing
acknowledged plans on the word of links that had just started, and no leader after restarts that lost no disk at all. The storm of
seed 1498 had two leaders in an epoch, and the storms never replaced a disk while another replica was rejoining.

## The options

| Option | Outcome |
|---|---|
| Keep a disk that seems good, and mute it towards all but the leader until it has caught up. Replace the others as learners. | A trial of 64 lines passed those tests. Not kept: an empty disk still shrinks the quorum between its removal and its promotion, and muting by etcd's member IDs had lost plans once already. Founding again would have been a third mechanism. |
| Change members in one step, by joint consensus | etcd's server does not offer it. |
| **Never change the members. A replica that returns copies a log onto its disk, under its old ID, before etcd starts.** | Kept. One mechanism serves kept, old, empty and damaged disks, founding, and founding again. Learners, muting and the clusters' random names left the tree. |

The earlier entry dismissed copying as "a second replication protocol". That was a wrong guess. It is one request, and a folder
written much as `etcdutl snapshot restore` writes one. Its price is that we read and write etcd's files through its storage packages,
so an upgrade of etcd must pass `image_test.go`. And every restart copies the store: with 100,000 viewers a follower was ready in 0.31 to
0.57 s, and the longest gap between plans meanwhile was 0.63 s.

## Smaller choices

- **Replicas say what they hold.** The leader's record of each follower is not in etcd's API, and is gone after an election. So after each plan every
  replica writes its own applied position to the store, where it reaches every log. It writes none while nobody plans, since nobody compacts then.
- **Terms start at the date.** After a loss, an old copy of a disk may have a higher term than the cluster that went on. A random name for each
  cluster told them apart, but the replicas had to agree on it, and a crash half-way could leave no majority under any name. A term in milliseconds needs no agreement.
- **Epochs are dealt out in turn.** A claim that only an absent controller and an old disk held cannot be seen by anyone. Having links confirm
  each claim would close that, but would add a batch's wait to every failover. With turns, a lost claim's epoch cannot go to another controller.
- **A replica that commits nothing for 8 s comes back as after a restart.** By reading, a follower that has committed an entry which the leader
  lacks is stuck until a snapshot comes, and with no majority none does.

## What the tests found

`TestRandomFaults` plays seeded rounds of kills, pauses, cuts, power cuts and old and empty disks on real controllers. Its power cut
is SIGKILL to all, so writes that were not synced survive it. It puts back only copies from an earlier round.

| Run | Rounds | Result |
|---|---|---|
| Seeds 1001 to 1015, before `5730fda` | 528 | One false alert of a loss. A survey's answers came 0.5 s apart, so a replica that had caught up since its own looked old in another's. A loss must now show in two surveys in a row. |
| Seeds 1 to 20, at `5730fda` | 953 | No breach. Three halls ended early, since the test could not copy a folder that it had just removed. It now makes that folder. |
| Seeds 1 to 20, with that and one more sync | 500 of three controllers, 500 of five | All held: 1,270 lost disks, 833 power cuts, and 147 rounds that lost a majority. |
| Seeds 1001 to 1015 again, five controllers | 270 | All held. |

With the rule for absent controllers taken out, 2 of 12 halls fail within 8 rounds, and 6 of 3,000 storms. So the real processes find
in a minute what the storms barely find at all. With it, 0 of 5,000 storms fail, now that a disk may be replaced at any moment.

## Failover

`BenchmarkFailover`, 9,000 viewers, both versions side by side on a busy machine. Each figure is the mean of the medians of runs of 70 faults.

| Seconds | Runs of each | `7725995` | Now |
|---|---|---|---|
| Gap between plans, leader killed | 4 | 0.572 | 0.581 |
| Gap between plans, leader paused | 4 | 0.566 | 0.589 |
| Worst gap of all | 8 | 1.50 | 1.31 |
| From the kill to the next claim | 2 | 0.290 | 0.297 |
| From the pause to the next claim | 2 | 0.294 | 0.286 |

The first four runs of each had the new gap 0.03 s longer. A gap depends on where in its slot the fault falls, which moves such a median by
about that much, so the next four also timed the claim. That shows no difference. On SIGTERM the gap is 0.50 s in both.
