# N-plan-18: a dead edge put the viewers of other edges two rungs under fair

Found by full-size drills of match night (`edge-night`, seed 9202), once [the judge](n-check-19-judge-narrower-than-promise-5.md) no longer excused them. Six of eight drills had 1 to 6 such segments, and v0.5.2 had them in one of three.
All that were traced were asked for within 1.3 s of the edge's death, during a goal, at rung 0 with a grant of 1. A simulation of that evening had two.

## Cause

A dead edge's links are left out of the plans until its grants have run out. Their viewers are planned on their other links meanwhile, which lowers everybody's base there, and the floor with it.
Those links then tell a ceiling of 0, and phones follow it down to their floors. But the links that were left out still work, so what is fair has not changed.

## Fix

For 10 s after a link that can change hands has left the plan, a viewer who reaches no such link keeps the floor that it had, as far as its grant goes (`solver/handover.go`). Grants do not change.

| 40 simulated halls of 6 to 12 links, in which an edge fails near a goal | Before | After |
|---|---|---|
| Broke promise 5 | 11 | 0 |
| Segments two rungs under fair | 37 | 0 |
| Covered wait p99, mean, s | 0.150 | 0.149 |
| Quality | 0.820 | 0.820 |

A grant that itself falls under the old floor is not mended. None of those evenings had one.

## The long waits of one drill

One drill also had four waits of over 1 s from 47.7 s on, during a goal and a change of leader. Its records were not kept, and five later drills had no stall of over 0.5 s.
v0.5.2 had waits at the same moment, in a drill whose machine stood for 1.4 s. Eighteen simulated goals with no plans for 3 s had none. So a stop of the machine is the likeliest cause, but that was not shown.

## Tests

`TestAViewerKeepsItsFloorWhileOthersLinksChangeHands`, `TestADeadEdgeLeavesTheViewersOfOthersFair`.
