# N-replays-1: a short name could delete another replay than was meant

Found by an audit of the code and the journal. With one origin away, the name meant the other's replay, though fans were shown both.

**Cause.** Only the edges had heard both origins, and nobody asked them.

**Mend.** An edge that has two plays of one name gives each origin their signed statements. The short name is then refused, with both full names.

**Open.** A replay that no running node knows of is in no list, so the name then means the one that is.

Holding every unsettled replay in place of deleting it was not built. Each ordinary withdrawal beside a dead origin would then keep its footage, and lose its signed proof.

**Cost.** One more kind of message. Such a withdrawal needs a second call.

`TestBugAShortNameDeletesNothingWhileItMayMeanAnAbsentOriginsReplay`, `TestBugAShortNameDeletesNothingWhileNoRunningNodeKnowsItsOtherReplay`
