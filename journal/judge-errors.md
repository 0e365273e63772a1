# The judge asked for four impossible things, and excused one too many

Seven of 1,600 wild nights broke a rule of play. Six were the judge's own errors, and the seventh, 1453, no longer shows.

| Seen on | The judge wanted | It now wants |
|---|---|---|
| 663, 755 | After a scrub to a replay's end that had shown nothing, the key frame past that end | The replay's last part, as the scenario says |
| 803, 938, 1502 | An instant that had left the origins' window while the fan could get no video | The instant, if it was in the window when the fan could first have been served |
| 1393 | No part held for over 6 s, though it was one that a seek skips, and waited for the seek's first picture | The same 6 s, counted from when that picture came |
| Read in the code | A new leader while every link was down, when no controller claims | A new leader if some link was heard for 3 s on end |

`TestTheJudgeAsksForNothingImpossible` has a small evening for each, and each failed before.

One rule became stricter. A live seek was excused once its instant was 8 s old when the phone asked, so a slow phone excused itself. Now only the time in which the
scenario kept video from the fan counts, and 2 s more. The wild nights 1 to 160 broke no rule of play with these changes.

An independent review found that each of the four excuses only its own case. With no seek, no time without service and no fault of every link, the rules are what they were.

## The rung that fits

An independent review of the rule for heavy scenes found it looser than its words in two ways, and tightened both.

- It went by the heaviest segment of the last 10 s, so one heavy segment in five excused a whole evening at a low rung. It now goes by the segment itself and the one before.
- In its optimum a viewer in a light scene could climb over its fair rung, and so excuse a neighbour. Nobody now takes more than one under fair.

On ten full-size wild nights with fine ladders or heavy scenes, the first took the count of needless segments from 111 to 146, and broke no further night.

Picture that a steady viewing leaves out beyond its stalls was part of its wait, but not of the rule on waits over 1 s. It is now: `TestPictureThatNoStallHasEarnedIsASteadyWait`.

## What the wild nights avoid

Their generator draws no part under 128 bytes, and no fault on a hall's only link. `lab/sim/sweep/edges_test.go` now plays both, and every promise holds. What broke was the lab's own: it cut a part
that is nominally under 64 bytes with none at all, which means that its segment has ended. An encoder pads its parts, so a scenario that asks for such a part is now refused.

## Tests that had asked less

| Test | Now |
|---|---|
| `TestAWithdrawnReplayEnds` | Back to 8 s in every case, also where one link denies the withdrawal. |
| A wire that stands still for 40 ms draws in at most 11 paths | **Not restored**: it draws in 14. Only a wire that was found slow bounds its bytes in flight, on purpose. `TestAShortStopOfAFullWireHardlyHoldsUpATap` holds what the bound was for. |
| `TestAKeyFrameThatTwoLinksRefuseIsDealtToTheThird` | A stall of 1 s at most, not 2. |
| `TestPartsLeaveABadPathThoughTheOtherLinkIsBusy` | 50 ms more than usual, not 1 s. |
| The 48 wild nights | Held to promise 5 too. |

Slow motion that has fallen out of the origins' window must jump, and is excused however far it does. The nights' own judge and the witness do so from 24 s behind. No judge excuses a jump at full speed for that.
