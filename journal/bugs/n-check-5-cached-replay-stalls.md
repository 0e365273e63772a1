# N-check-5: with no origin, a phone stalls on a replay that its links hold at the lowest rung

## How it showed

`docs/video-in.md` says that after the loss of all origins "replays that are in the caches play on". Stock players kept a replay's lowest rung in two links' caches, and both origins were paused.
A phone that then tapped it played the first segment, and had nothing more for the 7.6 s that the test went on. The stock players still got every segment.

## Cause

The phone held a grant of the top rung, which no link had or could fetch. A link that hears no origin goes on offering every rung, since it may hold a replay at any. Nothing told the phone that a lower one was there.

## Fix

When such a link is asked for a higher rung that it lacks, it tells that phone that it begins no higher one (`core/link/supply.go`). The phone then asks again at the lowest.
That lasts until its next tap, or until an origin is heard. Phones whose rung is cached keep it.

## Cost

None. A rung between the two is not looked for. A segment leaves a cache 6 s after its last use, so only a replay that others are watching plays on.

## Tests

`TestAReplayPlaysAtTheRungThatIsCachedWhileTheOriginsAreLost` is in virtual time, and `TestAReplayThatIsInTheCachesPlaysWithNoOrigin` has real processes.

## Attacked

An independent review read the change, and found no way for the word to outlast the fault. A link that is cut from the origins, but still gets a replay from its parent, gave that word too. A fan with no other link then had the lowest rung: [N-supply-9](n-supply-9-deaf-link-fed-by-its-parent.md).
