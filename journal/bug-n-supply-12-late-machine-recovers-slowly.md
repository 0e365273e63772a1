# N-supply-12: on a late machine, a link recovers ever more slowly from repeated overloads

## How it showed

This is what is left of [N-supply-8](bug-n-supply-8-late-machine-stays-at-the-lowest-rung.md), before whose fix such a link never recovered. In virtual time, a link that was always woken 10 ms late was
overloaded four times for 3 s, with 10 s of full service before each. It offered all of its wire within 5 s of the first, and 7, 19 and 67 s after the others. The promise is 5 s. Its fans play meanwhile, at the lowest rung.

## Cause

A link that is 8 to 32 ms late takes any overload within 30 s of a try for that try's fault, and waits four times as long before the next (`meter.Hold`).

## What was tried

No fix was built. To try every few seconds would keep the promise, but a link whose core others keep full would then overload itself as often. A link could also count as on time once it is no later than it
usually was at full service. But one whose shared core filled slowly is less late than that at the lowest rung, and would never wait. Either needs measuring on real shared cores, which the simulation does not model.

## Cost

Nothing was changed.

## Tests

`TestBugALateMachineRecoversWithinFiveSecondsFromEachOfSeveralOverloads` is marked as expected to fail. `TestALinkRecoversWithinFiveSecondsFromEachOfSeveralOverloads` shows that a machine which is 4 ms late is not affected.
