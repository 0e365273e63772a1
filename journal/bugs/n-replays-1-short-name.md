# N-replays-1: a short name can delete another replay than was meant

Found by an audit of the code and the journal. **Open.** With one origin away, the name means the other's replay. The absent one's is now held when it returns, and a repeat deletes no held take. But the first is gone.

Next: a short name that is not settled could hold every take, and delete none, by withdrawing a take that does not exist. That would change what each withdrawal beside a dead origin answers, so it was not built yet.

`TestBugAShortNameDeletesNothingWhileItMayMeanAnAbsentOriginsReplay`
