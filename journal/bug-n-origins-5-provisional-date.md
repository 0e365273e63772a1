# N-origins-5: two cuts gave one segment two dates

## How it showed

`TestAFileLoopsAndAReplayOfItStartsAtZero` failed once in CI. Two replays began with the same seq of a camera, and were dated 0.1 s apart.

## Cause

A source's first pictures come late, so the encoder moves a date that is under 10 s old earlier when prompter ones come. The first cut was made before such a move, and the second after it.
A replay keeps its dates and its angles' footage for ever, so the first stayed wrong. Just after a camera's return that can be by the whole of ffmpeg's probe, 2.5 s.

## Fix

Only a source's first date moves now, and for a bounded time. The encoder declares the seq by which it is final (`final_at`), origins tell each other, and a cut waits for that on every camera that has footage of the play.
A later date that was too late is followed by a new one, and stays as it is. A cut goes by all that any origin knows of the dates. One with no marks keeps to the seqs that were the newest when it was asked for, however the dates move meanwhile.

Never to move a date would also give one answer, but a wrong one, for the first seconds after every drop.

## Cost

A cut of a play in which some camera came on the air waits until that camera has filmed 8 s, and 10 s at most. Naming only the other `angles` avoids that.
A description has one more number on the wire. If an encoder is short of processor time for over 10 s, its dates stay late for the seqs before it recovers. Before, the newest of those dates could be put right.

What is live still goes by the best date so far: in a camera's first seconds, the desk and a change of angle can be off by what the date has yet to move. And a cut does not wait
if that would lose the start of its play from the window.

## Tests

`TestBugTwoCutsGiveOneSegmentOneDate`, `TestBugACutWaitsUntilItsFootageIsDatedForGood`, `TestBugADateThatIsFinalNeverMoves`, `TestBugACutOfTheNewestSegmentsGrowsNoLongerByALaterDate`
and `TestACutWaitsForNoDateWhileItsStartLeavesTheWindow`.
