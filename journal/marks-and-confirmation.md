# Drains and revocations join by union, and act before they are confirmed

The design that this replaces is at `a861d372`: [Paxos on the witnesses](witnesses.md), and [copies joined by their dates](bugs/T58-1-copies-of-two-histories.md).

## The problem

Clocks decided three things, and each could be wrong.

- A revocation ended only tickets with an earlier `iat`. One from a ticketing system that was 120 s fast played on after "Done".
- Between two forks of the store's history the later date won, so an undo on a fast clock ended a later revocation.
- A list remembered 512 calls, and took a revocation from before a forgotten undo for undone (T62-3).

And with three machines there were no witnesses, since a write would have needed all three. With more, a drain was refused while two were down.

## Marks

| Option | Finding |
|---|---|
| A version vector, with a counter for each controller | Not built. A machine that is restored with its memory uses a count twice, and the later use hides the earlier. |
| Keep every undo for ever | Not built. The revocations are one value, and etcd takes 1.5 MiB. A venue would one day be unable to revoke. |
| **Random IDs, undos that name them, and the newest 10,000 undos kept** | Built. A forgotten undo lets an ancient copy bring a revocation back, and never lets a ticket in. The largest set is under 1 MiB. |

**Cost.** An undo cannot end a drain that its store has never had. After a loss of the store, "undo, then restore the backup" now leaves the drain standing, where dates took it away. A replacement ticket needs a new subject.

**Earlier formats** are read as marks whose IDs are made from the record's version, so every controller makes the same ones. Among themselves they keep their old order, and they never affect a new mark.
Their revocations still spare later tickets, or an upgrade would lock out every fan who had been given a replacement. Two forks that are both of an earlier format are no better ordered than they were, and a drain that v0.5.2 made after a rollback now yields to an undo of a higher version.

**Edges** took a list only if its version was higher, and versions follow the clock. After a loss of the store, one list from a fast clock hid all later ones. A list of a later epoch is now taken too.
Union at the edges was not built: an edge would keep revocations that no controller lists, and that no undo can name.

**T44-5.** An undo now also names the other numbers under which the status can show that ticket.

## The store first, then the witnesses

With union, witnesses have nothing to choose. A write is a compare-and-swap in the store, acts at once, and is then copied. It is confirmed when a write quorum has it. Promises, rounds and the digests of earlier versions are gone.

Keeping Paxos, and bypassing it when its quorum is away, was considered and not built. A read would have to join ties, and could not tell a value that was chosen from one that had lost, so a refused drain could take effect later.

**A wrong guess.** At first a read counted the witnesses that had each record. With one of three away, every drain of the season then showed as unconfirmed, which `TestThreeMachinesConfirmOnlyWhatASnapshotCannotLose` found. The store now notes the confirmation.

**Why 202, and not 204 with a header.** A script takes 204 for "cannot be lost". With three machines and one down that is false, and always was.

**With no majority of the controllers**, a revocation goes into the copy of each that answers, and joins the store later. At first it was refused: nothing orders it against the caller's next try, so it would come back after a confirmed undo, as [the late try](bugs/late-try-of-a-revocation.md) did.
That ends if the caller draws the mark's ID, once for all its tries. So a call with no `id` is still refused. So are undos, which must see what they name, and drains, which act only through plans.
At first the edges got the copy's list, one version above the last that it knew. [That lost revocations](check-of-v0.6.0-control.md), so they now add each to the list that they have.

**What is weaker.** Paxos kept one value for each version of any key through a snapshot. A key that does not join by union now has that only while the store forgets nothing. So sign-outs became a set, and only the history's name is such a key.

`lab/sim/registers` runs the real client on three to seven machines, some with two witnesses, while one machine and the whole store are put back again and again.

## Machines

A witness gives a digest of its kernel's boot id and its addresses. The boot id alone would make one machine of the drill's namespaces, and of virtual machines cloned with their memory. Loopback addresses give none, so a trial on one computer can have witnesses.
Containers with their own networks on one virtual machine still count apart: they look just like the drill. A machine with two witnesses counts for a read if either answers, and for a write only if both have it.

## An outside etcd

Under three machines the controllers are its witnesses, by plain majorities. So a confirmed write is on most of their disks, and a controller that is alone on a store that was left (T54-2) cannot confirm what it reads.
It still plans there, since it sees just what it would if the others had died. What it stores joins the venue's when it moves. A controller with an empty disk used to go on once any other answered. It now needs one that has a copy.

## Plans

N-controllers-8 cannot be mended while the venue plays with any one of three servers down. c2 is down, so c0 and c1 must plan. Then c1 dies, c0 is put back with its memory, and c2 returns. One server is down, so they must plan again,
and every byte that they have is as if no plan had been made in between. Two of three replicas have then failed, which promise 3 does not cover.

So plans are sent at once, and shown as not yet confirmed while no write quorum has their names. Three machines now witness plans too, so confirmed ones survive there.

The new test found that the loss was silent if the resumption came within 10 s of the last, since only a leap of the term left a note.

| Option | Finding |
|---|---|
| Every resumption without the absent leaps | Built and taken out: it was `return d.fencing()` in `chooseLog`. Terms ran ahead of the date, and `TestARestoredControllerClaimsNoEpochTwice` got epoch 189345606016 after 189345612049. |
| **The returning replica looks for its own last committed note in the log that it takes** | Built. |

## A whole restore

No node can know what came after the backup, but it can know that it is a copy. Each folder has a file with its own inode and time of birth, written anew every second so that unpacking over the old files shows too.
A copy that meets no original raises the alert. A snapshot of the volume keeps both, and cannot be told from a power cut.
