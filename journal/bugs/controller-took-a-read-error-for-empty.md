# A controller took a read error for an empty disk

**Mended.** An independent test of the disks restarted a controller during 4 s of I/O errors, while another was away. It read its store once, called it empty, and waited for good. With errors on two disks, the controllers went on from the third's older log.

| What is read | An error used to | Now |
|---|---|---|
| The store | Count as an empty disk | The replica counts as absent, and reads again. It may still copy a leader's log |
| The lineage and the folder's time | End the proof, or turn the checksum off | An unproven disk is read again each second |
| Another controller's folder | Delete that one's note in memory | Only a missing folder does |
| A witness's votes and plan | Be answered as none, and overwritten | It refuses calls until it has read them |
| The reports | Be overwritten by a new count | None is saved until all have been read |
| The note of a loss | Hide the alert | It is read again |

etcd's readers report damage and errors alike, so a plain reading of the files tells them apart.

**Cost.** If a file stays unreadable, its witness or report stays out until the file is removed. So does its replica, while the others have no leader.

**Tests.** `TestPlansResumeOnceAReadErrorHasPassed`, `TestDisksThatCannotBeReadDoNotCountAsLost`, `TestAWitnessThatCannotReadItsDiskForgetsNothing`, `TestAReportThatCannotBeReadIsNotOverwritten`. The second, third and last rows have no test of their own.
