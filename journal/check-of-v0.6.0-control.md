# The check of drains and revocations for v0.6.0

An independent model-run check of [marks and confirmation](marks-and-confirmation.md) made this. It used real processes, with a network namespace for each machine.

## Two finds

**A revocation with no majority often did not act.** The lone controller sent its copy as the next version of the list.

- c0 missed one revocation, and was then alone. `kestrel revoke` said "In effect", and the ticket played on all edges, whose list was newer.
- With all three apart, c0 took one revocation and c1 another. Both lists had one version, so the second did not act. A third at c1 then let the first ticket in again.

Such revocations now raise no version, and edges add them to the list that they have. A controller that is behind may hold one that has since been undone, so an edge takes only those that it makes while they are connected.
Sending edges the undos too would close that gap, and was not built. `TestARevocationActsAtOnceThroughALoneControllerThatIsBehind` failed first.

**A confirmed undo was undone.** c0 was cut off between the command's read and its write, and kept the revocation alone. The command stopped there, though c1 and c2 had a majority. An undo just after the cut had healed could not name it.
The command now goes on to the others with the same ID. `TestARevocationThatOneControllerKeepsAloneGoesToTheMajorityToo` failed first.

**What remains**, all about revocations that are not yet confirmed:

- One that only an absent controller has comes back with it, also after an undo.
- An edge with a newer list misses one that was made before it had connected to that controller. That seems to be what two of 85 such revocations met, each just after the lone controller had started.
- A lone controller that restarts sends its copy as a list, which can replace what another lone one has added. That is from reading the code.

## What held

| Trial | Result |
|---|---|
| v0.5.3 with drains, revocations, undos and a replacement ticket is upgraded. Two of its backups are restored after new undos. It is twice wiped, and restored in both orders. | The right drains and tickets at all ten steps |
| Each server is killed or paused, with three machines and with four | Only the top rung. Commands act, and the API answers 202 with three and 204 with four. A paused first controller costs each command 3 s. |
| Ten operators and nine phones, amid kills, pauses, hung witnesses, partitions and old disks. Marks were made on clocks that were an hour fast and an hour slow, and each ticket was issued after its revocation. | Seed 1: 14 faults and 1,457 sightings, of which 13 were the second find and one the edge above. Seed 2, after the mends: 15 faults, and none of 1,772 wrong. Seed 3: 14 faults, and of 1,621 only two edges that missed one such revocation. |

The time-out of `TestADrainIsTakenWithAnyOneMachineDown/five_controllers` did not recur in four runs under load, and its cause is unknown. The test now logs what is unconfirmed.
No machine's real clock was changed. An outside etcd met only a move and a new prefix, and no kills.

## The tests that changed

| Test | Verdict |
|---|---|
| `lab/sim/registers` | Weaker: only a growing set met a rollback of the store, so no undo did. `TestOneMachineThatIsPutBackLosesNoDrainAndNoUndo` restores that, and fails if a witness takes any offer. |
| `TestAWriteThatTheStoreHasPassedOverIsNotConfirmed` | Weaker: it took any error, even one which says that the write acts. It wants `ErrUnsure` again. |
| `TestReadsDoNotKeepAWriteUnfinished`, `TestDatesRiseThoughAClockGoesBack` | They tested Paxos and dates, which are deleted. |
| `TestACopyUndoesNoDrainOfAReleaseThatRanOnAnOlderSnapshot`, `TestABackupUndoesNoDrainThatHasNoDate` | They tested rollbacks, which are no longer supported. A store that was rolled back in the past can lose such a drain to a copy's undo. |
| `revoked/join_test.go`, `witness/machines_test.go` | Their properties are in `TestCopiesJoinInAnyOrderAndOnAnyClock`, `TestNoUndoOrLaterCallHidesARevocationOfAnotherFork` and `TestAnyReadMeetsAnyWriteOnTwoMachines`. |
| The others in `store`, `revoked`, `register`, `witness`, `controller`, `venue` and `lab/fans` | As strict, for the behaviour that was meant to change. No limit, timing or seed was eased. |

**N-controllers-8.** The claim holds. With three machines, the two that meet have the same bytes as if no plan had been made. With more, the only mend is to hold plans back while a quorum is missing, which would put fans on the lowest rung.
The mark "not yet confirmed" is of the plan before, so the first plan without witnesses lacks it.
