# N-replays-23: a rollback to v0.2.0 expires replays early

Found by an audit of the code and the journal. **Open.** That release counts each angle as a replay.

Its origin, run on a folder that today's `kestrel init` has written, exits at once for unknown keys in the venue file. It had no package or playbook. So the loss needs the node's folder to be made anew by hand, around the newer data.

**Why no mend exists.** That program cannot be changed, so only the replays' files could stop it. It lists the same extension as v0.4.0, and has the same `readLabel`. Each field of its description is in v0.4.0's with the same type, and it passes over the others.
So it counts each angle that v0.4.0 can read, and a file that it cannot read is as bad for v0.4.0. [Hiding the angles from both was tried](O2-origin-from-the-past.md), and costs a rollback that the manual allows. Files that v0.4.0 to v0.5.2 wrote would also stay as they are.

`TestVersion020TakesNoAngleForAReplay`
