# A power cut needs nobody

**Replaced.** [The return is withdrawn](#the-return-is-withdrawn). `216fc1de` is the last release with it.

## The problem

A controller's proof of its disk is in memory, so a power cut ends all three. If one server then stayed off, the other two waited for `kestrel resume`, and fans stayed at the lowest rung.
The wait guards against one case: c2 was behind, c0 and c1 stored plans, c0 came back on an old disk, and c1 is away. From inside, that looks like two good disks.

## Options

Only the last two were built.

| Design | Finding |
|---|---|
| Go on after a timer | Fails `TestACopyThatIsOneDrainOldMakesNoMajority` by design, and loses a confirmed drain where there are no witnesses. |
| The two servers vouch for each other, with no fourth machine | A copy of c0 from the moment at which c2 went fits all that c2 knows. The drain that followed is then only on c1. So such a venue keeps the wait. |
| Each replica tells the witnesses its position once a second | A copy that is under a second old passes, and plans were sent in that second. |
| No plan without a write quorum of witnesses | Exact. But plans would stop while one server and the encoder are down, which is a common fault. |
| Witnesses sync each plan's name before it is sent, if they can. Any one other machine that heard a disk's last plan vouches for it | Built first (9d1cf7da). A tester lost plans and a drain with it: one backup put back a server and the encoder's machine while a controller was behind, or two of five controllers. |
| **The same, but the disks of a majority must end at the same plan, none may be a copy of its files, and the witnesses must outnumber a minority that forgets** | Chosen. A controller that was down before the cut no longer makes a majority. |

The name is written after the commit, and not beside the solve. A name that came first would, after about one power cut in ten, be of a plan that no disk has, and the controllers would wait for good.

**The fence** needs no new state. A resumption starts in a term that is the date in milliseconds, and elections add only one each. So a message from 10,000 terms ahead shows a resumption, and a running replica
that gets one stops and copies. A generation in the term's high bits would have let a log from before a loss outrank one from after it.
At first the leap alone fenced, and we guessed that this would cost the survivor of an ordinary restart one copy. A tester measured 11 s with no plan: the member could not stop while a
repair of the witnesses waited in it. A member that stops now ends its calls, and the fence spares one that has committed within 7 s. So it misses a replica whose two clocks both stood still, which matters only beside an old disk.

## What it costs

- Every witness syncs about 1 KB twice a second, and each plan waits for a quorum of those syncs.
- One case that used to wait now loses plans. A volume is snapshotted as another controller stops, or while the venue is off. The others plan on, and after a power cut the snapshot is put back while its partner stays off.
  That looks like a power cut at the moment of the snapshot, unless a witness knows better. So it also takes the fourth machine to have been off meanwhile, when no drain could be confirmed, or to be put back too, and then one can be lost.
  We first called this a window of 2 s. A tester pointed out that it is one of four slots, and so lasts as long as the venue is off. A backup of the files shows in the time of etcd's folder, which is now kept in it. A snapshot of the volume does not.
  It is listed under [N-controllers-8](bugs/N-controllers-8-snapshot-loses-plans.md).
- In return, a witness's word now also overturns a proof, which mends that bug's first test.

## Checks

| | Result |
|---|---|
| Real controllers on ext4 volumes that drop unsynced writes, with the leader's server or a standby's left off | Plans after 14.4 s, 2 of 2, with the drain kept |
| A whole venue of real processes and 18 phones, killed (no writes dropped) | A picture for all within 2 s, plans after 15.7 s |
| Real controllers: a disk that is one plan old, empty or a backup, the encoder off, wiped or restored, plans with no witness | All seven wait |
| A paused controller wakes with 41 drains' entries that the new leader lacks | It is fenced, and the drains are kept |
| The simulation, 200 seeds of three power cuts, most of them with a fault besides | 187 returned by themselves and 413 waited. In 20, entries other than plans were lost. No acknowledged plan was |

Six mutants of the rules are in `TestEveryMutantOfTheWitnessesIsCaught`. The simulation does not aim at the case above, but meets it while the machines go one after the other: a tester found a lost plan on 8 of 5,000 seeds.
We had first left the old disk out of those rounds, which eased the test. They are now played and counted, and only the plans that no quorum of witnesses heard are excused. Nobody reports such a loss when the absent controller returns.

The tester also found that the leader never heard a witness that always answered fourth, so one that was ahead of a reinstalled venue made the next power cut wait for good. Late answers now count at the next plan.

## The conditions for going on

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

The leader has the witnesses sync each plan's name before it sends that plan. It waits for as many as a drain needs, or for 100 ms. Controllers that have no
proof of their disks go on without an absent one if all of these hold:

- As many witnesses as the status needs say which plan was the newest. One with an empty disk does not count.
- The best log has that plan.
- For each disk of a majority, a witness on another machine heard of plans until at most four slots before the disk's last. No log shows that disk to be old.
- The absent one has been called for 14 s.

So they still wait if one server made plans for long while both another and the encoder's machine were down, and its partner stays off. A venue with no witnesses always
waits, since there an old disk could hide a confirmed drain.

**The absent controller is fenced.** The others resume in a far later Raft term. If it was only paused or cut off, and so has committed nothing for 7 s, it stops its replica at the first message of such a term, and copies their log before it takes part.

## The question for separate machines

**Do the edges hand over, and does the venue return, after real losses of power over a real network?** On one machine a killed process closes its connections, its peers are refused at once, and only the
controllers' volumes lose unsynced writes. A machine without power says nothing, and loses such writes on every disk: the edges' saved plans, the origins' replays and the encoder's witness too.

Four machines of two cores will do: three servers, and one that encodes and watches. The drill cannot be used, since it plays edges on one machine only. DIR must be on the disk whose unsynced writes are lost.

    tools/power-cut prepare bin/kestrel DIR SERVER0 SERVER1 SERVER2 ENCODER    # then copy DIR to all four, and sync
    tools/power-cut start bin/kestrel DIR 0                                    # 1, 2 and encoder likewise
    tools/power-cut watch bin/kestrel DIR 60                                   # on ENCODER, which needs ffmpeg, curl and jq

| While it watches | It must show |
|---|---|
| Cut the power of the sender's server. Start it again after 15 s | Another sender within 2 s, the top rung again within 5, and segments that never stop for over 3 s |
| Cut all four. Start two servers and the encoder, and watch again. Repeat with each server left off | Segments within 10 s, and a new epoch within 30 |
| Start the third | `kestrel status --dir DIR/hall/operator` has all three, and no log in DIR says "may have been lost" |

If the power is cut without a reboot, remove `/dev/shm/kestrel-*`, or the controllers still have their proofs. On one machine, with kills, those steps gave another sender after 1 s and the top rung after 3,
and then segments after 2 s and a new epoch after 17.

### The answer

Yes, with one doubt. It was asked once, at `0b8b62f6`, on four virtual machines of two cores, with packets of 1,500 bytes and a 2 ms round trip. A machine that was off was also cut from the network, so it was silent.
Each loss of power dropped the unsynced writes on its disk. The machines did not reboot, so the proofs in memory were removed by hand. The watch samples every 1 to 5 s, so the times are upper bounds.

| | Result |
|---|---|
| The sender's server lost power for 16 s | Another edge took the link, and the three fans' segments kept coming. The time of the handover was not seen: see below |
| All four lost power. Server 1 stayed off | Segments within 8 s, and a new epoch within 20 |
| Server 2 stayed off | Segments within 8 s for one fan and 13 s for the other, and a new epoch within 19 |
| Server 0 stayed off | Segments within 8 s, and a new epoch after 17 |
| The third came back, each time | The status had all three after the first and the last, where it was read. No log says that plans may have been lost |

A drain and a replay that were confirmed under a second before the first cut were kept throughout.

- **The doubt.** With server 1 off, one of the two fans stayed at the lowest rung for the last 12 s of the watch, though plans had resumed. One edge was drained. It did not recur in the other two rounds.
  The simulation later showed a cause that fits. With no controllers, a phone looks for them only every 5 to 15 s. When its own edge then named another as the sender, the phone still sat out that pause.
  Over nine choices of the dead server and the drained edge, the last of 12 fans left the lowest rung 12 to 14 s after the controllers' return in eight, and now does after 6 s in all (`TestAfterAPowerCutEveryFanSoonFindsTheSender`). The real cut was not repeated.
- `kestrel status` takes 3 s while the first controller is silent, since it asks in turn. The watch allows it 2 s, so it had no status then.
- A fan whose only address is that of the dead server gets nothing. A venue's [one address](../docs/doors.md) names every edge for that reason.

## The return is withdrawn

It traded promise 3 for availability: the case under "What it costs" loses acknowledged plans under default settings, where v0.4.0 waited. Two designs were built.

| | The wait (`4bb45504`), kept | Witnessed plans (`6cda96ff`) |
|---|---|---|
| A plan is sent | Once the store has it | Once a write quorum of witnesses has its name too |
| With no proofs, and one controller absent | They wait for it, or for an operator | They return after 14 s, on a quorum's word |
| Simulated power cuts, with a minority of controllers restored | No plan lost | No plan lost, on 500 seeds |
| The same, where the fourth machine may be restored with them | No plan lost | **Plans lost on 17 of 500 seeds** |
| A server and the encoder's machine are down, or two machines of five | Plans go on | **No plans**, even at an operator's word. Four tests of real faults fail |
| A snapshot of memory, from while the other witnesses were down | Can lose plans | There are no such plans |

So even the second design's return is safe only if no other machine is restored with a controller, and one backup may well put back two. No form of it is kept.
Its first half alone would close the last row. But it puts every fan on the lowest rung in a common double fault, with a majority of the controllers well.

**Proofs now need the witnesses too,** since a snapshot of memory brings a proof back. The first trial asked that of every resumption. Then one crash of a process, while a server and the encoder were down, needed an operator.
So replicas that all committed within the last 12 s, and of which one still runs, are excused. A snapshot, more plans and the restore would all have to fit in that time, and two replicas that run through a cut of 8 s have the same hole.

**Cost.** If a server stays off after a power cut, or a machine reboots while a controller is away, fans play the lowest rung until somebody acts. So they do if the two that remain lose each other for long, while a second witness is down. The rules that compared disks, and the stamp in etcd's folder, are deleted.
`tools/power-cut` is as it was, so its second step now needs `kestrel resume`.
