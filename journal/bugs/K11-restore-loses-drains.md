# K11: a restore lost drains, revocations and the last report (also T44-1)

An audit found that drains and revocations had no backup. An independent test of the manual then lost the last event's report: the new controller had saved an empty one of the same name, and `tar` skipped the backup's.

**Fix.** The backup has a controller's own copy of the records, and is unpacked under other names. The controller adds both to what it has. A drain or a call about a ticket that was made since the loss stands.
To put the old file in place was weighed: its versions are of another history, and would overwrite those.

**Tests.** `TestTheReportsAndTheirEventOutlastARestore`, which runs the manual's commands, `TestABackupAddsToWhatWasCountedSince`, and `TestABackupAddsToAnEventThatHasEndedSince` for T44-6. In that case a fan of both times counts twice.
