# Witnesses for drains

[N-controllers-3](bugs/n-controllers-3-machine-snapshot.md): a machine that is restored with its memory shows no sign of it, and two majorities of three may have only that machine in common.
We had concluded that this could not be mended. The review of v0.4.0 pointed out that the argument counted only links as witnesses, and made plans wait for them.
Quorums that share two machines survive one that forgets, and from four machines on they also survive one that is down.

## Options

Only the first and the last were built.

| Design | Finding |
|---|---|
| Most links witness each drain | Tried before: 0.8 s a drain, and no plans with half of the links down. |
| Versioned records, confirmed at four of five and read from three, the newest winning | The review's sketch. A try that was given up and a later undo can get the same version, and the try may win the tie. That is [D4](bugs/d4-late-drain.md) again. |
| The store numbers each write, and witnesses keep copies | A store that was put back deals a number twice, with the same tie. |
| Paxos on the witnesses alone | Safe against one that forgets. But five controllers now survive two lost disks, and a change of the venue file can replace every witness. |
| **Paxos on the witnesses, and then a copy in the store, which wins a tie** | Chosen. Either half keeps a record when the other loses it. Old drains and new witnesses need no migration, since the leader offers the store's records to any witness that lacks them. |

A proposer is restored with its machine too, and might use one ballot for a second value. So a proposal is its own ballot: its round, version and value, in that order.

Controllers dial the witnesses. The other way round would need no port on an encoder, but all encoders have one certificate, so a controller could not tell their machines apart.
Only one encoder or edge is ever a witness: these are often off, and each one more would raise the quorum.

## Cost

| `BenchmarkDrain`: 200 drains on loopback and four cores, two runs | ms a drain |
|---|---|
| No witness | 3.4, 2.4 |
| Four | 9.4, 11.2 |
| Five | 11.3, 11.7 |

- With four or five witnesses, drains are refused while two are down. Before, that took a majority of the controllers. So five controllers whose origins share their machines used to take a drain with two down, and now do not.
- In a venue of three servers, the encoder's machine counts as down while no encoder runs on it.
- The leader calls each witness four times a second, and a standby once. An answer that has not changed has no body.
- While no read quorum answers and the rest hang, each plan leaves 100 ms after its solve began.
- [On real machines](real-servers.md), every commit took 105 ms for as long as a room was cut off, since the write quorum needed a witness there.
  500fb55b had only the first plan wait for a witness that had fallen behind, and commits then took 11 ms. It was taken back. With one witness hung and another late once, a plan could leave before a quorum had it where it would have been confirmed,
  and `TestEachPlanIsToldToTheWitnessesBeforeItIsSent` demands the wait. No picture waits for those 100 ms, but a link's change of sender does.
- A witness with an empty or old disk answers at once. It is the one that may forget, until the leader's next repair.

## Checks

`lab/sim/registers` runs the real client and votes on 4 to 7 witnesses, with messages in any order, lost, or very late. In one test, one witness and the whole store are put back again and again. In the other,
any witnesses are, and the store is not. Each passed 5,000 seeds, with about 100,000 confirmed writes and 420,000 rollbacks. Nine mutants are each caught within 312 seeds. A proposer that is put back
in mid-call is argued, and not modelled.

The model found one fault, on one seed of 5,000: a repair chose a round that a quorum accepted, but not the one witness that lacked the record. It now starts above every promise that it has seen.

With real processes, `TestASnapshotOfAWholeMachineLosesNoDrain` and `TestARestoredServerLosesNoDrainAndNoUndo` fail with the witnesses taken out. The first has the steps that it had, but its hall now has two running origins, and a host for each node.
`TestADrainIsTakenWithAnyOneMachineDown` has six shapes of venue. Plans are not witnessed: see [N-controllers-8](bugs/N-controllers-8-snapshot-loses-plans.md).
