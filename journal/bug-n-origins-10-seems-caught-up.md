# N-origins-10: a short source that only seems to have caught up stays dated too late

**This is open.** It is what [N-origins-9](bug-n-origins-9-short-source.md) left.

## How it showed

In virtual time, ffmpeg holds a source of 2.4 s back, and the camera drops. If ffmpeg then gains only a twentieth on the clock, the source is dated 2.4 s late. If it works at twice the speed but stalls for 0.3 s before the last part, 1.4 s late.

## Cause

The dater sees only when parts leave ffmpeg. Parts that leave at the pace of filming, or a burst and then a wait, are just what a source that has caught up gives.

## What was tried

N-origins-9 has three attempts, the last of which mended the sources that are plainly still catching up. No rule in the dater can mend the rest and keep right dates: for each of these sources there is
one that was filmed later and is on time, whose parts leave at the very same instants.

The one safe rule is to leave undated every source that drops within 8 s. It was not taken: a camera that keeps dropping would have no marks and no angles at all, though its dates are right,
and `TestBugASourceThatDropsAtOnceIsDatedByAllItsParts` and `TestAShortSourceThatKeptPaceKeepsItsDate` ask for those dates. A true fix would date pictures as they enter ffmpeg, which takes the camera's connection itself. That has not been tried.

## Test

`TestBugAShortSourceThatOnlySeemsToHaveCaughtUpIsNotMisdated` is marked as expected to fail.
