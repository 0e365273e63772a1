# F-3: a phone counts on a fast path to a full link

## How it showed

In a heavy scene, fans with one good path and a much faster one to a full link waited for over a second. Without that second path they did not.

## Cause

- The phone added up its paths' rates, though it would get only its share of the full link. So it kept its rung.
- It dealt by nominal sizes, and a key frame can be three times what it took it for. So its good path seemed late, and was benched.
- Whatever that path could not bring in half the time went to the full link, which sends a part only its slack before it plays.
- The good path idled meanwhile, since no segment was chosen until the last was nearly whole.
- A main link that seemed jammed was never asked to rescue a part, though its path stood empty.

## Fix

The phone weighs each part by the last signed header of that index (`weight.go`). It takes a lower rung if a segment would leave it under two thirds of its aim, and counts on a link that is short of room
for little more than its share (`drains`, `dependable`). The deal adds the wait in the link's queue for a path with under a third of the split (`queueUp`). The next segment is chosen once a main path would be idle (`idles`).
A part that has strayed to a link with next to none of the split is rescued by the link that it was meant for, once that path is idle, unless that link is short of processor time.

These were tried and left out:

| Trial | Result |
|---|---|
| Adding the link's queue for every path | It moved parts from busy main links to weak paths. Steady waits on 50 hard wild nights rose from 87 to 132. |
| No rescue from a path that is delivering faster than the others could | Paths that had never been measured were taken for fast. No gain. |
| Giving a full link nothing beyond its share until the others would be late | The test's hall had steady waits on 12 networks of 12, against 2. |
| No rung that takes longer to come than to play, unless all of the aim is left | No gain on six networks. |

The hall of 504 seats that first showed the bug had 33 steady waits. It now has up to three. In the one that was traced, a main path
at its limit was late, and the rescues that followed left it idle for part of the time. Four small halls that were built to show that did not.

## Cost

Quality, in simulated halls of 450 seats on 3 links: `match-night` 0.923 to 0.920, `herd` 0.929 to 0.928, `near-live` 0.924 to 0.921, `lossy-night` 0.855 to 0.841. Their waits are the same.

## Tests

`TestAPhoneDoesNotCountOnAFastPathToAFullLink`. Its hall holds on each of 18 networks. `TestAPartThatHasStrayedIsRescuedByTheLinkThatItWasMeantFor`.

## Attacked

An independent review traced the waits that are left: [N-phone-32](n-phone-32-rescue-idles-main-path.md).
Random lies, on 3,000 seeds, did not stop the phone by its weights, its deal or its rescues.
