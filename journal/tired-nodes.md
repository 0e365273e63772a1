# A node that is short of processor time says so

**The problem.** Failover and the supply tree were built for nodes that die or freeze. A drill's `starve` lets a process run for a few
percent of every 100 ms. It then answers everything some 100 ms late, which is under every time-out, and keeps its place.
Worse, a link's patience with a peer grew with that peer's own silences, so the slowest peer was waited for the longest.

**Choice.** Each process sleeps 20 ms at a time, and measures how late it is woken (`internal/core/lag`). If it loses over half
of its time it is *tired*, and tells those who can do without it. We dropped two other ways on paper. Shorter time-outs are what
[starved a busy machine further](supply-tree.md). Shunning a peer that was late needs a probe to learn that it has recovered, and each
probe makes a real fetch wait.

All figures are of single drills without delay, on a shared 32-core machine that was 20 to 60% busy.

## The leader

A tired leader does not resign, since it cannot know that any standby is better off. It marks the head that it commits
and plans on, and a standby that is not tired claims. The new leader then draws Raft's lead to its own replica. Without that, every
commit would still pass through the tired process.

Thin halls of 12 links, and faults of 9 s. A plan's age runs from the start of its solve to its commit.

| Seats | Starved | Version | Replaced after, s | Age: median, ms | Worst, ms | Longest gap between plans, s |
|---|---|---|---|---|---|---|
| 3,000 | leader, 2% | before | never | 100 | 199 | 0.69 |
| | | after | 0.8 | 3 | 100 | 0.63 |
| 3,000 | leader, 5% | before | never | 3 | 99 | 0.60 |
| | | after | 1.0 | 3 | 99 | 0.60 |
| 3,000 | leader, 20% | before | never | 3 | 5 | 0.50 |
| | | after | 1.1 | 3 | 4 | 0.50 |
| 3,000 | a standby, 2% | before | | 4 | 102 | 0.60 |
| | | after | | 3 | 4 | 0.50 |
| 6,000 | leader, 2% | before | never | 201 | 499 | 0.88 |
| | | after | 1.0 | 6 | 494 | 0.71 |
| 6,000 | leader, 1% | before | 0.6 | 98 | 298 | 1.19 |
| | | after | 0.9 | 5 | 401 | 0.94 |

We had expected grants to expire, and at these sizes they did not: no plan in force was over 1.2 s old in either version. The harm was
that a tired leader solved before it had read the links' batches, so that some plans had few new reports or none. In the last
pair of rows the old version did replace the leader, but its commits stayed slow for as long as the fault lasted. An earlier run of the new
version had a gap of 1.19 s there too.

The "after" drills also had a new transport in the links, so their viewers' waits cannot be compared. In each, one viewer broke promise 5,
with a segment that it had asked for before the first fault.

With all three controllers at 20%, 5% and then 2%, neither version changed its leader. The longest gap was 0.75 s before and 0.90 s after.

**Taking turns.** If all controllers have the same small quota, only the one that leads is tired, and a rested standby is always at
hand. Hence the wait that doubles. In `TestControllersThatAreEquallyTiredDoNotTakeTurnsForEver` it keeps an hour to at most 27 claims.

## Origins and relaying links

A tired node tells the links that it serves, and they ask it last. So it also stops spending its time on them. Nine links and 200
seats at real rates, with a goal during each fault. The table has the time that healthy links took over a fetch, from 1.5 s into the fault.

| Fault | Before: p99, ms | Worst, ms | After: p99, ms | Worst, ms |
|---|---|---|---|---|
| Two links at 5% and 10% | 327 | 498 | 19 | 26 |
| An origin at 2% | 496 | 884 | 17 | 30 |
| An origin at 20% | 73 | 83 | 16 | 18 |
| A link and an origin frozen, to compare | 15 | 19 | 20 | 34 |

The two tired links supplied 112 of 726 fetches before, and none of 710 after. In the first 1.5 s the worst fetch took 54 to 71 ms, against 54 ms for frozen nodes.

**A peer may be slow and not know it,** as on a bad cable. So a peer now gets no more patience than the next in line would. That rule
came after the table. With it the p99s were 59, 17, 15 and 12 ms, the first while other work filled the cores, so these drills show no gain from
it. It may have a price. With 24 links squeezed onto two cores, where viewers are ruined in every version, this share of fetches came from the origins:

| Version | First run | Second run |
|---|---|---|
| Before | 32% | 36% |
| Tired nodes say so | 26% | 42% |
| And patience is bounded by the next peer's | 36% | 47% |

**Left as it was.** News comes from both origins and the first to tell wins, and a put returns when one origin has it. In these drills the healthy origin had a
replay's first segment within 0.04 s. With one origin frozen, a cut is listed on a link after 0.1 to 0.2 s instead of 0.01 s. The operator's
command then returns after 2.1 to 2.2 s: it waits a second for the other origin to settle the name, and another for that origin's copy.

## The rules for slow controllers

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

### Short of processor time

A process is **tired** when it has lately been woken late for over half of its time, and until that is under a tenth
(`internal/core/lag`). A leader that is tired, or whose solve took more than a slot, says so beside each plan and goes on
planning. A standby that has not been tired for 1.5 s then claims, so if all are tired the leader stays.

Leading may itself be what tires a controller. One that was tired as the leader therefore lets 10 s pass before it replaces
another tired leader, and twice as long each time, until it has led for a minute without tiring. Meanwhile it steps in only
for one that resigns, loses the store's election, or has stored no plan for 2 s.

Every commit passes through the replica that leads Raft. A leader that is not tired draws that lead to its own replica, just
after a plan, so a tired standby slows nothing as long as a majority is left without it.

### Too few cores for the venue

If every controller is too slow, plans come less often. Between one plan's 2 s and the next, fans ask for the lowest rung.

- **A slow leader shows that it is at work.** It writes a **pulse** to the store after every 250 ms of work. One that is dead, paused or cut off writes none.
- **Takeovers back off.** If a new leader is slow in its first three plans too, the others leave it alone for a minute, and twice as long each time.
  They still replace it after 2 s with no pulse or plan, or when four of its plans have reached no link. Once it is on time again, the table above holds.
- **A late plan is still sent.** Grants count from the start of their solve. If two solves in a row take over a slot, they count from its end, which is still before the plan is acknowledged.
- **Reports are shed.** A controller reads every link's status, but takes in only as many batches of viewers' reports as it can afford, the links in turn.

That ends where a controller cannot even decode its batches, at about 500,000 viewers a core, or where one solve takes over 5 s and it counts as stuck.
