# T21-5, T21-6: a restore lost the replays that were made since

Found by a tester. Both origins lost their disks, the match went on, and the backup was then restored as the manual said.

| Fault | Mend |
|---|---|
| Empty origins counted stamps from 1 again, so the new replays seemed the oldest, and expired. | An origin that knows no replay starts from the wall clock. After that the clock is logical, as before. So the wall clock need only be later than it was at the backup's very first replay. |
| Files go by short names, so tar wrote over a newer `goal-1`. | The manual's command now renames what it unpacks, and writes over nothing. A file is known by its label, so any name loads. |
| Two replays were settled under one name, and each node took the one that it heard of first. A withdrawal then removed one on each origin. | The later has the name, and the earlier does not inherit it. |

Naming every file by its take would make the old command safe too. It was not built, since the tracing of damaged files to their takes would have to be tested anew.

`TestBugARestoreKeepsTheReplaysThatWereMadeSince`, `TestBugOfTwoSettledReplaysTheLaterHasTheNameInAnyOrder`
