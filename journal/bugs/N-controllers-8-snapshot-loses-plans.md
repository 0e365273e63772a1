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
`TestASnapshotOfAWholeMachineLosesNoPlan` passes. It still takes two marked tests to say what is left: the same with no witness answering that knows of the plans, and a copy from the moment at which the witnesses were lost.

## An epoch is claimed twice

**Mended.** `make simulate` found this on one seed of 5,000. c1's disk is copied 50 ms after c2 stops. c1 claims epoch 5, and the power fails before it has a plan. The copy is put back, and c1 and c2 go on without c0. c1 then claims epoch 5 again.
No plan is lost, and no other controller has that epoch. But the old wait would have prevented it.

| Option | |
|---|---|
| Witnesses keep claims, as they keep plans | Not built. The witnesses may be gone when the claim is made. |
| A controller that has resumed leaps at its own next claim | Not built. It forgets that if it restarts first, and another may claim before it. |
| **The first claim after any resumption leaps 1,000 epochs** | Built. Raft's term already leaps then, so the store needs only the term of the last such claim. That is a key of its own, which v0.4.0 ignores. |

The same key has the plan that the claim found. A returning replica that had applied a later one now reports the loss, which was silent. At first we read that key from the log too, and five tests reported
false losses: the log also has the claims that were refused. The long run of `TestRandomFaults` then showed a backup from before an earlier loss reporting that again.
`TestARestoredControllerClaimsNoEpochTwice`, and with real processes `TestAfterAnUnseenRestoreNoEpochIsReusedAndTheAbsentControllerReportsTheLoss`.

## Why the rest was left

Compare two evenings, on which c2 and the encoder's machine stop at the same moment T.

1. That is a power cut, and c0 and c1 stop too. All but c1 start again.
2. c0's volume is snapshotted at T, and c0 and c1 plan on. Later they stop, the snapshot is put back, and all but c1 start again.

Every byte that the three have is the same. So one of three things must go: that a majority plans on, that two servers return with nobody there, or the plans after T on the second evening.
The first two are needed in common faults. The third takes the loss of two controllers' disks of three, one old and one absent, which is outside promise 3, and the plans are solved again within a slot.
A snapshot with the machine's memory needs no power cut, and did the same to v0.4.0.

So against v0.4.0's wait, the unattended return costs exactly the second evening. The witnesses of drains cost no safety.

## The second evening is mended

An audit showed that this was a regression, which a restore by `rsync` was enough for. [The unattended return is withdrawn](../power-cut.md#the-return-is-withdrawn), and both marked tests pass:
`TestACopyFromWhenTheWitnessesWereLostLosesNoPlan` and `TestASnapshotOfAWholeMachineLosesNoPlanWhileTheOtherWitnessesAreDown`. The simulation excuses no plan any more.

| Case | State |
|---|---|
| A volume or its files are restored to when another controller stopped | Mended. No disk counts without its proof. |
| A volume is rolled back beside a controller that is cut off | Mended, since only `kestrel resume` now lets a run go untold, and its first step is to switch the absent one off. |
| A machine is restored with its memory, and witnesses that answer had the plans | Mended. |
| The same, where no witness that answers had them | **Open.** `TestASnapshotOfAWholeMachineLosesNoPlanThatHadNoWitness`. Every byte is as after a restart of two processes. Only refusing to make such plans avoids it, and that was built and taken out. |
| The same loses a drain, with under four machines | Open, by the same argument. A write and a later read must share two machines, so with three, one of them needs all three, and no server could fail. |
| Two host names for one machine count as two witnesses | Open, and nothing was built. A kernel's boot id would show it, but is also shared by containers that are restored apart. |
| Every disk is restored to one moment | No fix is possible: nothing is left that knows of a later one. Epochs no longer repeat. |
| A store of v0.3.0 is damaged | No fix is possible: it was written with no checksum. |
| An outside etcd lets an old disk vote | Its votes are not ours to stop. Controllers now [put drains, revocations and the epoch back](a-new-etcd-began-empty.md). |

In the open case, the restored controller may claim the very epoch whose plans it has lost. The tests' check then reported only that the epoch was taken twice, since it looked for lost plans in lower epochs alone, and so the marked test failed with other words than its mark names. It now reports those plans too.

Not tried: a machine that is restored with its memory has lost time. Controllers could note the offsets between their clocks while they are in touch, and refuse a proof whose clock has since fallen behind.

**Epochs leap to the date.** The pinned seed of `TestARestoredControllerClaimsNoEpochTwice` no longer reached its case, so it was scripted. The script showed that a leap of 1,000 is too little if the old disk has missed other leaps.
The first claim after a resumption now also passes the date in hundredths of a second. Milliseconds were tried first, and passed the false epoch of `TestAFalseEpochStopsNeitherFoundingNorReturn`. The cost is epochs of 12 digits, and four more bytes wherever a plan is named.

## The loss of a single plan went unreported

`TestPlansThatHadTooFewWitnessesAreUnconfirmedAndTheirLossIsReported` failed once in a full run, and 20 times of 60 with ten copies side by side.
The returning controller judged by what its database had applied. It notes how much it holds up to a slot after a plan, and the database is flushed 0.1 s later. Stopped within that time, it had nothing to show.

It now also compares the last entry that its log marks as committed with the same place in the log that it takes. That mark is synced with each later entry, and Raft never replaces a committed entry, so there is no false alarm. The unchanged test then passed 60 of 60 under more load.

What is left: the log keeps at most 100 entries. If under 0.6 s of plans were lost and the third controller returns after that, nobody reports it. A history of terms in the store would close that, and was not built.
