# T21-5, T21-6: a restore lost the replays that were made since

A tester found these. Both origins started empty, the match went on, and old data then came back: from the backup, as the manual said, or with a volume that had not been mounted.

| Fault | Mend |
|---|---|
| Empty origins counted stamps from 1 again, so the new replays seemed the oldest, and expired. | Each life's stamps start from the origins' time, and again if that leaps. Edges keep that time on their disks, so it holds though an origin's clock is behind. |
| Files went by short names, so tar wrote over a newer `goal-1`. | New files go by the take's full name, which v0.4.0 already gave to rivals. If a backup brings a second file of a seq, either is read and both are deleted. |
| tar wrote over `newest.event` too. | Each event also has a file named after its start, and the newest counts. |
| Two replays were settled under one name, and each node took the one that it heard of first. A withdrawal then removed both. | The later has the name, and the earlier does not inherit it. The short name withdraws neither: an operator who repeats a withdrawal after a restore means the earlier. |

## What lost

| Option | Why |
|---|---|
| Start from the wall clock only if no replay is known. This was the first mend. | Origins that went on with old disks, or with a clock that was behind, still lost the new replays. It passed 1 of the test's 4 cases. |
| Have tar rename what it unpacks. This was the first mend too. | The command that operators already have stayed fatal, and the event was not merged. |
| Stamp every replay by the clock. Not built. | Origins would give each replay different stamps, and replays whose stamps overlap do not push each other out. |

## What remains

- Two histories that never met can be ordered only by time. If the edges lose their disks too, and the clocks are then behind a time that the origins once had, the new replays go first once the clocks pass it. [See below](#why-no-rule-can-order-them).
- A tester found that a backup's pending replays outlast tonight's (T27-2). A peer cannot tell them from ones that were just made apart, and widens their stamps. That deletes nothing sooner than it would have gone, and only a clock could tell them apart, so we left it.
- Replays that an earlier release made after a loss keep their low stamps and their short file names.
- Until the origins have met, each goes by its own replay of a shared name.

`TestReplaysThatComeBackExpireBeforeThoseMadeWithoutThem`, `TestANameThatWasConfirmedForTwoReplaysWithdrawsNeither`, `TestOfTwoSettledReplaysTheLaterHasTheNameInAnyOrder`,
`TestNoReleasesBackupWritesOverANewerReplayOfTheSameName`, `TestABackupDoesNotUndoANewerEvent`, `TestARestoreKeepsTheReplaysThatWereMadeSince`

What a shared name withdraws, and what its angles' names play, has [its own entry](../short-names.md).

## Why no rule can order them

Take two sets of replays, each made on empty disks with no edge's statement: A while the clocks read 10:00, and B while they read 11:00. Both end up on one disk.

1. The clocks were right. A is the backup, and B is tonight's.
2. B is the backup. The clocks then went back, and A is tonight's.

Neither set was made by a node that knew anything of the other, so each file is the same in both stories, whatever a future format may put in it. The clock can read the same too.
A rule that sees only those gives one answer, and if it keeps to `max_replays` it deletes tonight's replays first in one of them. It needs a fact from outside, or must keep both.

| Option | |
|---|---|
| Note on the disk which files it had before the restore, and take those for newer. Not built. | That tells which set was copied in, and not which came first. It errs, with good clocks, when tonight's files are moved onto a volume that was mounted late, or an older backup is restored before a newer. |
| Give each history a random name, and never let one push out another. Not built. | It is safe, but every restore could then take twice `replays_mb`, also with good clocks. |
| Keep both while any replay is dated ahead of the origins' time | Our first try. New replays from a fast clock then pushed out nothing, and 27 of 75 simulated runs with angles were over their bounds. |
| **The same, but only for replays that were settled before this life heard of them** | The restore deletes none of tonight's while the clocks are behind. The bounds can be exceeded twofold until enough new replays are made, or the disk is nearly full. |

Once the clocks have passed the backup's time, that sign is gone. The marked test now restores then. With the clocks still behind, it used to demand that the backup's go first, which is wrong in the first story.

`TestReplaysFromAheadOfTheClocksPushOutNoneFromBehindThem`, `TestReplaysThatComeBackExpireFirstThoughNoNodeKnowsTheTime`

## T23-6

Found by the next tester. A reinstalled venue is in no event, so a backup's event counted as a new one, and the night's report was split at the restore.

A count that was made in no event, and wholly after an event's start, now becomes that event's. So does such a count that comes later, from a disk or from a controller that was away. Reports that are already split stay so.
Origins could have ignored the restored event instead, but fans would then be offered every earlier event's replays.

It compares an origin's clock with a controller's. If the origin's is behind by more than fans have so far watched, a venue's very first event takes in that time too.

`TestARestoredEventLeavesTonightsReportWhole`, `TestARestoredEventSplitsNoReportWhicheverControllerHearsOfItFirst`

## Since v0.5.3

[Both sides of a restore are kept](../known-order.md), which mends T21-5 and T27-2.
