# N-replays-1: a short name could delete another replay than was meant

Found by an audit of the code and the journal. With one origin away, the name meant the other's replay, though fans were shown both.

**Cause.** Only the edges had heard both origins, and nobody asked them.

**Mend.** An edge that has two plays of one name gives each origin their signed statements. The short name is then refused, with both full names.

**Open.** A replay that no running node knows of is in no list, so the name then means the one that is.

No node can tell that from an ordinary withdrawal beside a dead origin. So a mend must change those too:

| Option | Result |
|---|---|
| Hold an unsettled replay in place of deleting it | Built, in the commit "origin: try holding a replay that a short name may not mean", and reverted. The marked test passed, but 2 of the origin's tests and 6 of the simulation's failed. Edges keep no hold and a hold reaches no twin, so a late origin kept its take of the withdrawn cut. |
| Refuse the short name | Not built. The manual promises that it works with any one node down, and footage that must go would stay on the air until somebody read the error. |
| Hold it, and give the edges a signed withdrawal of the name alone | Not built. It needs a new record for uploads, and a rule that deletes the held take once the origins have met. |

**Cost.** One more kind of message. Such a withdrawal needs a second call.

`TestBugAShortNameDeletesNothingWhileItMayMeanAnAbsentOriginsReplay`, `TestBugAShortNameDeletesNothingWhileNoRunningNodeKnowsItsOtherReplay`
