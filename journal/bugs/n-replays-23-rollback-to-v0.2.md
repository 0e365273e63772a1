# N-replays-23: a rollback to v0.2.0 expires replays early

Found by an audit of the code and the journal. **Open.** That release counts each angle as a replay.

Its origin, run on a folder that today's `kestrel init` has written, exits at once for unknown keys in the venue file. It had no package or playbook. So the loss needs the node's folder to be made anew by hand, around the newer data.

Only the replays' files could stop that. v0.4.0 reads the same labels, and [hiding them from both was tried](O2-origin-from-the-past.md).

`TestBugVersion020TakesNoAngleForAReplay`
