# N-supply-8: on a machine that always wakes it late, a link stays at the lowest rung after an overload

## How it showed

In virtual time, a link that was always woken 10 ms late served every rung. After an overload of 3 s it served only the lowest, though its ticks took no time.

## Cause

An overload begins when ticks are 32 ms late, and ends only when they are under 8 ms (`core/link/meter/overload.go`). A machine that stays between the two keeps a link in whichever state it is in.

## What was tried

No fix. Short ticks alone do not show that an overload is over: a link whose core others keep full has them too. It could remember how late it was before, or try the higher rungs at growing intervals.
A restart of the link ends the state.

## Cost

None.

## Tests

`TestBugALinkThatIsAlwaysWokenALittleLateRecoversFromAnOverload` is marked as expected to fail.
