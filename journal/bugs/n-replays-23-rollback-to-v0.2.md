# N-replays-23: a rollback to v0.2.0 expires replays early

Found by an audit of the code and the journal. **Open.** That release counts each angle as a replay.

A rollback runs the older package's playbook and programs, so only the files can stop it. v0.4.0 reads the same labels, and [hiding them from both was tried](O2-origin-from-the-past.md).

`TestBugVersion020TakesNoAngleForAReplay`
