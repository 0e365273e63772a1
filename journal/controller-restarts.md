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

## The rules for coming back

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

Each controller runs one **replica** of the store, a member of an etcd cluster. Raft is safe only if no member forgets an entry
or a vote, and an old disk looks like a kept one from inside. So a replica that starts is silent until it has a log that makes up for
whatever it may have forgotten. Two things never change meanwhile:

- **The members are the venue's controllers.** None is ever removed or added, so a majority is always a majority of them.
- **A disk is never given up.** The replica writes the log that it takes beside its own, syncs it, and only then swaps the two.
  The one before stays as `data/etcd.previous`.

It asks the other controllers what they hold, ten times a second:

| It finds | It does | Why that is safe |
|---|---|---|
| a replica that has a leader | has it commit one entry, and then copies its log | That entry is on a majority without this replica. So the copy has all that it ever acknowledged, and no candidate that it once voted for can still win. |
| no leader, and every controller answers | takes the best log, which is the one that Raft would elect | An acknowledged plan is on a majority of disks, so the best log has it unless a majority was lost. Then there is nothing to wait for. |
| no leader, and a majority answers with proven disks | the same | One of any majority of such disks has each acknowledged plan and drain. |
| no leader, and witnesses vouch for a majority of disks | the same, after 14 s | They know the newest acknowledged plan, and the best log has it. |
| anything else | waits | An absent controller may hold the only copy of a plan. |

**A disk is proven** while its replica runs on it, and after a restart of the process if the machine has stayed up. Nothing on a disk can show that it is
not an old copy, so the proof is in memory: after each write to its log, and before it acknowledges that write, a replica notes in `/dev/shm/kestrel-UID` how far the log reaches.
A disk that holds that much has all that the replica ever acknowledged, however its process ended. The note ends with the machine's boot, or with a container unless that has
the host's `/dev/shm`. It does not carry over a change of the list of controllers, or of the seal key. It also has the time at which the folder `data/etcd` last changed,
so it proves no copy of the files, and a change of that folder's owner or mode ends it too.

**The others remember which note is the newest.** A process that cannot see its note, as another user's or on another machine, leaves that note behind, and it would fit a volume that was
rolled back. So a controller that finds no note begins a new **incarnation**, and tells the others, who keep its number in their own notes and refuse the proofs of earlier ones. It takes no part
until every majority has a member that was told, or, on the word of the witnesses or of `kestrel resume`, it has called them for 14 s. By then one that is off has had a **long stop**, of over 12 s, and a majority needs one member that has had none since it last caught up.
A process notes the time once a second, and first a second after its start, so a stop of over 10 s may count as long. While any controller is untold, another new incarnation does not count as told.

**A note has both of the machine's clocks.** If the wall clock has jumped by over 2 s against the time since boot, a snapshot may have put the whole machine back. The disk is then unproven until its replica next commits an entry.

**A hypervisor may count restores.** Where `/dev/vmclock0` has a [generation counter](https://uapi-group.org/specifications/specs/vmclock/), as under a recent Firecracker, a replica reads it before it
writes to its log, sends to Raft's other members, or says what it holds. A change counts as a restart of the machine: the process exits, and the next one takes up no note. Nor does one that has gained or lost the device.
A device without that counter, as from QEMU's `-device vmclock`, has a count of disruptions, which is used instead. There a live migration counts as a restart too. The package lets the service read that device, and a container
needs `--device /dev/vmclock0` and leave to read it. The log then says at each start that "the hypervisor will say if a snapshot puts this machine back". This has been tested only with a file in the device's place.

| Of three controllers, one is away, and then | With witnesses, plans | With none, plans |
|---|---|---|
| another's process crashes or is restarted, or both others' | resume at once | resume at once |
| both others' processes are stopped for over 10 s | resume within about 15 s | may wait, and after 12 s do |
| a machine restarts, or its wall clock is stepped while it is stopped, cut off or in no majority | resume within about 15 s | wait |
| another's disk is empty, old or damaged | wait | wait |

They wait for the one that is away, or for `kestrel resume`. Of five, any three that run or can prove their disks are enough, if one of them has had no long stop. With none away, no restart needs an operator.

Evidence overturns a proof. After each plan, every running replica writes to the store how much its own disk holds, and a disk that
holds less than some log says it once held is old. Nor do the controllers go on without an absent one if a link or a witness shows the signature of a newer plan than they have.

**A damaged disk counts as empty.** etcd's log has checksums. Its database has none, so each commit of it includes one of Kestrel's, over every key and value and the position in the
log that they add up to. That is checked when a replica reads its own disk or receives a copy, and nothing else is taken from a database. A running replica whose database changes under it stops, and comes back.

With no leader, a replica starts in a Raft term that is at least the date in milliseconds. That is above any term in which it may
have forgotten a vote, and it keeps a log from before a loss from outranking one from after. If the clocks have gone back since such a loss, the links decide:
a log that lacks the newest plan for which they show a signature never beats one that has it.

A running replica that commits nothing for 8 s stops, and comes back by the same rules. If its disk hangs it cannot even stop. It is then not ready, and counts as absent.
`internal/core/controller/rejoin` has them, with the argument.

### When a majority of disks is lost

Promise 3 does not cover that. Once every controller answers they go on by themselves, from the best log or from none. The next epoch
is above any that a link knows, also from before a restart, since each keeps the signed name of its newest plan on its disk. The leader climbs again if a link with a higher one turns up later.

The log, the console and the alert `KestrelPlansMayBeLost` then say that plans may have been lost, and why: most disks were empty or
old, a link knows a plan that the store lacks, or an operator ran `kestrel resume`. Fans need nothing from old plans, but drains may have to be set again if the witnesses lost them too.

A link whose plan was signed under roots that have since been dropped cannot prove its epoch. The
controllers log its name, and a restart of that link mends it.

### What cannot be detected

While only a minority of disks is lost, the cases below can still take the store back, and lose its newest plans. Drains have their witnesses.
Promise 1 holds, since no link takes an older plan than it has. A leader that hears of a newer one from a link climbs above it, and raises the alert.

- **A machine whose memory is put back with its disk,** as from a snapshot of a running virtual machine, if its hypervisor does not count restores. It shows if a witness that knows of later plans answers, or the wall clock alone has been set right by the time that the others ask,
  unless the third controller's replica is still running, as after a cut of under 8 s. If both clocks are set right, it shows only beside a controller that has had a long stop. Restart such a machine before it reaches the others.
- **A volume that is rolled back to just before a run that told nobody:** one that went on without a controller that was running but cut off, if no witness that knows of later plans answers.
  Remove `/dev/shm/kestrel-*`, or restart the machine, when you roll back such a volume.
- **A copy from within 2 s of the loss of two witnesses,** put back after a power cut while the controller that shared its later plans stays off. It looks like a power cut at that moment.
- **Damage to a store of v0.3.0,** which has no checksum until the first start of this version.
- **A copy from before a majority was lost, if the clocks have since gone back** and no link that knows a later plan calls within 3 s of the start.

**The loss of a majority of disks that looks like the loss of a minority.** A disk is known to be lost only if it is empty or another log
shows it to be old. So disks that are all put back to the same moment look like none, unless a link knows a newer plan. If the links' disks
were put back too, or only a drain was stored since, the controllers go on from the best log with no alert, and may use epochs again.

**An epoch that only unreachable links know**, after a majority of disks was lost. The controllers may lead a lower one until such a link
connects. It refuses their plans, and they then climb above it.

The embedded store reads its certificate and key from `data/etcd-keys`, a copy of those that the controller last accepted.
So `data` is as secret as `keys`, and a reload that cannot write the copy is refused.

## The exact rules

[The manual](../docs/controllers.md) says what to rely on. These are the cases behind it, as of v0.6.0.

Otherwise a majority must prove that their disks are current. A note in `/dev/shm` proves that across a restart of the process, so give a container the host's `/dev/shm`. A reboot ends the proof.

| One of three is away, and then | Plans |
|---|---|
| Another's process restarts, within 10 s, or the two are cut apart and meet again | Resume at once |
| It stops for longer, or both others restart within 10 s | Resume once enough [witnesses](../docs/controllers.md#drains) answer: three of four or five, and with five controllers four, or five of six or seven. With no witnesses, at once |
| Both others stop for over 10 s, or another's machine reboots | Wait |
| Another's clock is stepped while it has no majority, or it restarts after a `chown` of its data | Wait |
| Another's disk is empty, old or damaged | Wait |

Each controller also keeps a copy. Wherever the store meets a witness, a copy or a [backup](../docs/operating.md#backup-and-restore), **a drain or a revocation stands unless an undo has named it**. No clock decides that.
An undo names those that the store had at the time. So if one comes back with a machine that was away, or with a backup, undo it again.
The last 10,000 undos of revocations are kept, and 500 for each link and edge. A copy from before an older one brings its drain or revocation back.

### An existing etcd cluster

List its endpoints under `etcd` in the venue file. Give Kestrel a cluster of its own, since the leader compacts its history every 3 s. Set `--heartbeat-interval 20 --election-timeout 200`, or an election can outlast the grants.
Its disks are then your concern: Kestrel cannot stop a member from voting with an old one. If it loses drains or revocations, the witnesses and the controllers put them back. Under three machines, the controllers that have a `peer` address are the witnesses, and a majority of them confirms a change. With none, only the one that took it has saved it.
A controller with an empty disk waits until it hears one that has a copy, or all of them, and says what to do.

To move to another cluster or `prefix`, or to or from the embedded store, stop every controller while they are well, and start them all with the new file. They carry the drains, the revocations and the epoch across, and wait until all have moved, or for `kestrel resume`. Other endpoints of the same cluster are no move. One with no `peer` address cannot be waited for, so change no drain or revocation until it runs.
The last plan stays behind, and is solved again. Give a controller that has missed the move the new file before it starts. Otherwise it plans on the old store, and says that its drains and revocations are not yet confirmed. A revocation there gives the edges that store's list until it has moved.
A store that another venue has used, or this one under a release before v0.5.3, is refused. `/readyz` then says how to keep either side's or both sides' drains and revocations.
