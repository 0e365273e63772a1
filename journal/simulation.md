# A simulation of the promises, and proof that it can fail

This is the first simulation, with a model for the link's sending, as it was until `dbc322a`. Its storms, checks and mutants
now run on [the real link](simulated-evening.md).

Real processes meet a few dozen orders of faults in a minute. The dangerous orders are a few milliseconds wide.

**What is real.** The leadership machine, the intake and its clock, the solver, the ledger and the phone, each on a
clock with its own zero and speed. A run is 28 s of three or five controllers, three links and five phones, with 4 to 15
overlapping faults, and up to a fifth of all messages delayed, lost or repeated. A judge with its own books checks
promises 1 to 4 after every step, and at the end that plans and video flow again.

**What is a model.** The store is one linearizable value whose calls can land late or twice. Running etcd itself was not
an option: it has goroutines, timers and a disk. So the simulation says nothing about disks, which
`internal/controller/faults_test.go` covers. The link's sending loop and the controller's glue are models too.

5,000 seeds hold: 45.7 million steps, 231,000 plans, 35,000 takeovers and 395,000 segments, in about 3 minutes of CPU.

**Mutants.** `make simulate` rebuilds it with one rule taken out of the product's source, and wants the named breach.

| Taken out | Seeds of 300 that fail | First breach |
|---|---|---|
| **The epoch check** | 157 | L1 took plan 6.8 after 7.10 |
| **The shared slot budget** (a new epoch refills it) | 296 | L1 sent 4,096 bytes in a slot of 3,062 |
| **Commit before send** (no commit) | 300 | L0 took 1.2, which was not acknowledged |
| **Commit before send** (sent whatever the outcome) | 56 | L0 took 1.5, which was not acknowledged |
| The fence after a link's restart | 40 | L0 took 3.16 after 4.18 |
| A grant's age counted from before the solve | 11 | a request on a grant 2.52 s old |
| The check of each piece | 81 | a segment lost from a replay |

**What went wrong.** The fence's mutant survived at first: 0 of 300. Chance never made a deposed leader wake with a plan
in hand just as a link restarted. We added that order as an ambush, and it still survived, because we paused the
leader for 2 to 3 s and its plan had expired by then. With 1.5 to 2 s it fails. Grant expiry hides a missing fence except in a
window of half a second, which is why no drill would have shown it.

**What it found.** Its first long run never ended. In 19 of 1,000 seeds a phone with two busy links moved pieces to the
idle lane, heard that it would wait there too, and moved them back, and the messages multiplied. An emptied lane had
forgotten the wait that its link announced (fixed in 13a2976). A run now fails if it takes too many steps.
