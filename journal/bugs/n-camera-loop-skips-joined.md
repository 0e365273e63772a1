# A loop skipped files that were joined to it

A review of the manual and the history listed it.

**Cause.** It searched only 256 MB, and not for streams with no header.

**Mend.** The rest is searched while it plays, and it starts again or is refused if that finds more. That reads the file twice more.

`TestALoopSkipsNoFileThatIsJoinedToIt`
