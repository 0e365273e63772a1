# N-check-5: with no origin, a phone stalls on a replay that its links hold at the lowest rung

## How it showed

`docs/video-in.md` says that after the loss of all origins "replays that are in the caches play on". Stock players kept a replay's lowest rung in two links' caches, and both origins were paused.
A phone that then tapped it played the first segment, and had nothing more for the 7.6 s that the test went on. The stock players still got every segment.

## Cause

Not traced in full. The phone held a grant of the top rung, which no link had or could fetch. A link that has heard no origin goes on offering every rung, and the phone did not come to
play the lowest. A segment leaves a cache 6 s after its last use, so only a replay that others are watching is affected.

## What was tried

Nothing yet.

## Cost

None.

## Tests

`TestBugAReplayThatIsInTheCachesPlaysWithNoOrigin`, on real processes, is marked as expected to fail. The night `SetAside` has the same case with a ladder of one rung.
