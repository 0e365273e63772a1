# N-check-6: a change of angle skipped footage that one origin still held

## How it showed

Once, in the random night with seed 71003, on a machine that kept up. One origin was cut off for 5.7 s. 0.9 s after its return a fan changed angle, to an instant
that was under 6 s old, and the picture began 2.37 s later than that. No link lied.

## Cause

By its records, the returning origin was sent the segment on the air 0.1 s before the three that it had missed, and so signed a statement with that gap. Of two statements with one front, a link kept the one that held more seqs.
But a window is a number of seqs, so one with a gap only reaches further back, and the two tied. A tie goes to the newer statement after a description, which a returning origin sends. The origin's own next statements, with the gap filled,
tied too, and came with no description. So links showed the gap until the next segment, 1.5 s later, and the seek came 0.8 s into that time. No record has the statements themselves: this is from the origins' parts and the code.

There were two siblings. An origin with a gap, or one that had restarted, won outright whenever it was the first to reach a front. And a seek went by the first link's answer, though that link might hear only one origin.

## Fix

Of two statements with one front, the better has the newest seq on which they differ. Links and phones also keep a dissent: a statement that has footage which the best one lacks.
A seek waits up to 1 s for such footage. Before its first picture it skips nothing until every working link has answered, or for 0.5 s.

## Cost

A seek into footage that is really lost waits for the slowest link. It waits 1 s if an origin that has since gone had stated that footage, and a rewound viewing that runs into it 0.5 s. While origins differ, a status can carry a second statement.

The first version of the fix stalled a fan at the window's edge four times in the same night, for 1.0 to 1.5 s. A dissent seemed to hold footage that had since left both origins. It now counts only for as many seqs as it holds,
back from the best statement's front (`TestSlowMotionAtTheWindowsEdgeWaitsForNoFootageThatHasLeft`, `TestARewoundViewingStallsUnderASecondForFootageThatAnOriginOnceHeld`).

## Tests

`TestAStatementOfAGapIsOutdatedOnceTheGapIsFilled`, `TestASeekIsNotMovedByTheStatementOfAReturningOrigin` and `TestASeekIsNotMovedByALinkThatHearsOnlyTheOriginWithTheGap` fail without the fix.
`TestASeekWaitsOnlyASecondForFootageThatAnOriginOnceHeld` bounds the cost. `TestASeekIsNotMovedByAGapThatOnlyOneOriginHas` has real processes, and never showed the bug.
`make promises RUNS=night-Random SEED=71003` is the run that did.

## Attacked

An independent review found [N-origins-4](n-origins-4-young-window.md). With gaps on both origins, all that either holds is played (`TestASeekPlaysAllThatEitherOfTwoOriginsWithGapsHolds`). Once a window has shrunk, a link that shows
an old statement can delay a seek to footage that has gone by 1 s. It delays no other, and costs few signature checks (`TestAnOldStatementDelaysOnlyASeekToFootageThatHasGone`).
The shared vectors had no dissent that came after the best statement, and now have.
