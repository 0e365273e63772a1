# N-controllers-8: a snapshot of a whole machine loses acknowledged plans

This is what is left of [N-controllers-3](n-controllers-3-machine-snapshot.md), split off by the author while giving drains their [witnesses](../witnesses.md).
c2 is away, c0's machine is saved, and c0 and c1 go on planning. Then c1 goes, c0 is put back with no sign of it, and c2 returns.

- **Promise 3 is broken** if no link that they hear has one of the later plans. In the test, epoch 6 found plan 3.1 though 4.2 was acknowledged. The next plan is solved from
  fresh reports, so no fan needs the lost ones.
- **Promise 1 holds**, by reasoning. A link has one table and one budget, and takes only a higher plan. c0 may use one of its own epochs or plan numbers again, but a link that has seen that number
  refuses it, and its signature makes the leader climb. Epochs are dealt by name, so no other controller uses it.

## Why witnesses do not mend it

These were reasoned, and not built.

- To keep the plans, each would have to reach four machines of five before it is sent. Plans would then stop while both origins are down, or one server and the encoder.
- To keep only each plan's name has the same cost if a plan waits for it. If it does not wait, it is the evidence that the links already give, and the only use of it is to stop planning until c1 returns.

Both give up plans in common faults for data that is recomputed twice a second.

## Narrowed

That judged the names by what they stop, and missed what they allow: [a return from a power cut](../power-cut.md). Witnesses now keep them, and a plan waits 100 ms at most for that.
`TestBugASnapshotOfAWholeMachineLosesNoPlan` passes. It still takes two marked tests to say what is left: the same with no witness answering that knows of the plans, and a copy from the moment at which the witnesses were lost.

## An epoch is claimed twice

`make simulate` found this on one seed of 5,000, and fails for it. c1's disk is copied 50 ms after c2 stops. c1 claims epoch 5, and the power fails before it has a plan. The copy is put back, and c1 and c2 go on without c0. c1 then claims epoch 5 again.
No plan is lost, and no other controller has that epoch. But the old wait would have prevented it. A leader that follows such a return could leap some epochs; that was not built. `TestBugARestoredControllerClaimsNoEpochTwice`
