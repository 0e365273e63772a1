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

The desk and a change of angle wait for the final date too ([N-origins-7](n-origins-7-first-seconds.md)).
A cut does not wait if that would lose the start of its play from the window. Its angle from the young camera can then end early by as much, and the answer warns of that.

## Tests

`TestTwoCutsGiveOneSegmentOneDate`, `TestACutWaitsUntilItsFootageIsDatedForGood`, `TestADateThatIsFinalNeverMoves`, `TestACutOfTheNewestSegmentsGrowsNoLongerByALaterDate`
and `TestACutWaitsForNoDateWhileItsStartLeavesTheWindow`.

## Attacked

An independent review found two faults, and mended them.

- A cut that could not wait kept the late date for good, and gave no warning. So did one that named its footage. An origin now passes each move of a camera's date on to the replays that it has cut by that date, and the answer names the camera.
  While two links differ on those dates, a page lists the replay twice. `TestAReplayThatCouldNotWaitGetsItsCamerasFinalDate` and `TestACutThatCannotWaitForADateWarnsOfThatCamera`.
- A cut that should have been refused crashed, beside a young camera whose encoder's clock read under 10 s of Unix time. `TestACutOfNoCameraIsRefusedBesideOneWhoseClockWasNeverSet`.

`TestACameraWhoseSoundStopsIsStillDatedRightly` had been changed to pass if any of 15 seqs was dated rightly. That is looser, so it is back as it was.
Outside the camera's own package, no test of `make test` cuts a camera that declares `final_at`, so none waits longer.
The tests of that package need about a core between them, and one of them failed for dropped segments when they shared two cores with a compiler. `make test` now gives each a lane of its own.
