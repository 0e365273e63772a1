# N-check-15: a fan in slow motion stalls for over a second when both origins lose their windows

**Mended.** [The phone now moves on before it runs dry](../phone-forecasts.md), and its test passes unmarked. The rest is from while it was open.

## How it showed

In the night `BothOrigins`, with seed 57431. One fan had rewound by 9 s and watched at half speed. Both origins were killed for 1 s, which loses their live windows.
About 5 s after their return, that fan stalled for 1.08 s. Its links had no fault, were 95% booked and kept their slots on time, and the night did not find the machine behind.

In virtual time the same fan stalls for 0.56 s on fast paths, and for 1.02 to 1.37 s on some weak ones that can carry the lowest rung.

## Cause

The night keeps no trace of a phone, so this is from virtual time. Three delays add up:

- The phone moves on only once it has run dry, as in [N-phone-71](n-phone-71-overtaken-by-the-window.md).
- It still has a statement from before the restart, which says that the footage is held. It takes that for another origin's word, and waits 0.5 s more (`pastGap`, in `follow.go`). That came with [N-check-6](n-check-6-seek-skips-a-gap.md)'s mend.
- It then begins the new segment with nothing in hand.

## What was tried

Without the 0.5 s, the stall on fast paths is 0.04 s. But some weak ones still stall for 1.2 to 1.5 s, and `TestASeekPlaysAllThatEitherOfTwoOriginsWithGapsHolds` fails. That was not taken.
Counting the 0.5 s from when the phone first asked for the missing part, and not from when it ran dry, has not been tried.

## Cost

None.

## Tests

`TestSlowMotionStallsUnderASecondWhenTheOriginsLoseTheirWindows` is expected to fail. The night `BothOrigins` is not marked, and can fail for this.
