# K10: `can-stop` spared an origin that might have the only copy of a replay

An audit of the manual found it. A cut is confirmed on one disk while the other origin is away, and an origin that nobody heard counted as stopped.

**Fix.** It is refused, unless the operator names it in `--without`. The playbook does, since it keeps disks. A script that asks about a dead origin must now do so too.

**Test.** `TestCanStopSparesNoOriginThatNobodyHears`.
