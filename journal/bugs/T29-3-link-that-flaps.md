# T29-3, K22: fans who still waited dropped out of the status

An independent test found that 4 to 16 of 20 fans were left in `cut_off` after eight flaps of their link. An audit added that a few who wait were dropped after 15 s, if others reached their link.

**Cause.** A phone that hangs up to dial again passed for one that leaves, and a guess ended a fan's count.

**Fix.** [Only a goodbye, a report or age ends it](../silent-fans.md). Nothing can tell that a fan who reaches nobody has gone home.

**Tests.** `TestOnlyAPhoneThatStopsWatchingSaysGoodbye`, `TestReportsThatAFlapLetsThroughShowNoPathThatWorks`, `TestPhonesThatDialAgainOverALinkThatFlapsStayCutOff`,
`TestNoSilentFanLeavesTheStatusUnheard`, `TestAGoodbyeThatWentIntoADeadConnectionIsSaidAgain`.
