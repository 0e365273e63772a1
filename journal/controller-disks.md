# Coming back with an empty or old disk

**This design has been [replaced](controller-restarts.md).** Giving up a disk at every restart could lose plans. `7725995` holds it.

etcd lets any disk vote, and an old disk cannot be told from a kept one from inside. The rules that we ended with are
in `docs/controllers.md`; `store/muster` decides them. This is how we got there.

**With a majority running, always rejoin as a learner,** whatever the disk holds. Telling kept from old would need the
leader's memory of that member, which is gone after any election. Rejoining took 0.08 and 0.58 s on real machines. etcd's
own check makes it wait 5 s, and guards nothing here, so it is off. The price: until the learner is promoted, three replicas have two voters.
We reasoned out one way for that to stick. A leader that has just lost its majority accepts the removal, and commits it
later with the vote of the replica that it removes. So it now confirms its majority first.

**Without one, comparing logs is not enough: the comparison must bind the election.** If all three start once they
have seen each other's logs, the old disk and the one that is behind can still elect each other.

| Option | Why not, or why |
|---|---|
| Start the best log and just enough others for a majority | Safe only if all agree on who is present, and in a partition they do not. Not built. |
| Copy the best disk to the others | A second replication protocol. Not built. |
| **All start, and each talks only to holders of the best log until it has caught up** | Needs no agreement. Plans flowed 1.7 s after all three restarted. |

**The first version of that lost plans.** It muted peers by etcd's member ID. A replica that had rejoined since the old
disk was copied has an ID that this disk does not know, so it could not be muted, and etcd answers votes from strangers.
Our worst-order test passed all the same, for a bad reason: it restarted the replica to copy its disk, so the copy held
an ID that had been removed, and could never vote. With the copy taken from a paused process and the stranger running,
6 runs of 6 lost acknowledged plans. Now the peer port refuses muted replicas by the name in their certificate: 0 of 6
(f7299b0, `TestAnOldDiskDoesNotElectAStranger`). One gap is left, which we have not seen: a copy taken in the 100 ms between a change of members
and its reaching etcd's database names that member only in its log, and so does not mute it.

**The founding mark can be on an old disk too.** So it counts only when every controller is present, none has a log, and
no link has accepted a plan. `kestrel found` writes a second kind of mark, which overrules the links. Each cluster has a
random name, since a lost cluster's log may have the higher term.

**Smaller traps.** Mending a peer that was never cut makes etcd hang when it stops. A commit that timed out can land after
a later one, so a commit is conditional on an older plan as well as on the epoch. A whole plan deletes older records even
if its answer is lost, so changes may follow only an acknowledged one.

**Full and slow disks.** With every write failing, or every sync held for 2 s, the leader's replica drops out and another
leads. Both are tested on real processes, with a file size limit of zero and with strace.
