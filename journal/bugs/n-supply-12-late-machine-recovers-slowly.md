# N-supply-12: on a late machine, a link recovers ever more slowly from repeated overloads

## How it showed

This is what is left of [N-supply-8](n-supply-8-late-machine-stays-at-the-lowest-rung.md), before whose fix such a link never recovered. In virtual time, a link that was always woken 10 ms late was
overloaded four times for 3 s, with 10 s of full service before each. It offered all of its wire within 5 s of the first, and 7, 19 and 67 s after the others. The promise is 5 s. Its fans play meanwhile, at the lowest rung.

## Cause

A link that is 8 to 32 ms late took any overload within 30 s of a try for that try's fault, and waited four times as long before the next (`meter.Hold`).

## Fix

A try ends once the link has offered all of its wire for 4 s, in which what it sends has not grown by an eighth. Its phones have then stopped climbing, so the link has carried all that the try brought.
The next overload counts as a first one. A fixed time alone would not do, since phones climb a rung with each segment, and may reach the one that is too much only after 12 s.

## What is left

An overload that comes sooner still counts against the try. The link cannot tell it from one that the try has caused, as on a core that others keep full: its ticks are the same in both, and it could only find out by trying again.
To try every few seconds would overload the link on a full core as often. On a link that sends nothing, with 3 s of full service between overloads, the recoveries still take 7, 19 and 67 s. With 4, 5 or 20 s they take at most 5 s, when 9 or 20 ms late.
At 30 ms late some take 5.014 s, as may the first, on which this fix has no bearing.

## Cost

In the simulation, 60 fans on two links with 0.012 to 0.05 cores had the same rungs and stalls before and after, in 40 evenings of two minutes on four networks. Half of those had four squeezes each.
The squeeze of `TestFansWhoWaitStallNobodyAndAllRecover` held on 20 more networks. A link on a shared core that only just carries full service, and is tipped over now and then, now tries again after 1 s each time.
That was not measured on real shared cores, which the simulation does not model.

## Tests

`TestALateMachineRecoversWithinFiveSecondsFromEachOfSeveralOverloads` fails without the fix. `TestATryIsBlamedForAnOverloadThatComesOnlyAtTheTopOfTheClimb` checks that a link on a full core tries as seldom as before.
`TestALateMachineRecoversWithinFiveSecondsFromOverloadsThatFollowEachTryAtOnce` and `TestALateMachineRecoversWithinFiveSecondsFromOverloadsThatComeWhileItsPhonesClimb` are marked as expected to fail.

## Attacked

An independent review found the mended test as strict as before, but its link has no phones. In a model with phones that climb six rungs, overloads 10 or 12 s after the wire is offered still take 7.5, 19.5 and 67.5 s, and 16 s is enough.
It found no mend: such an overload comes at the same load each time, just as one that the try has caused.
In that model the fix has a cost. A full core that only a heavy picture every 20 s tips over is overloaded 14 times in five minutes, not 6. With phones that climb only every 6 s it is up to 25 times, not 6.

## Mended

A link now [gives up rungs by its slack](../slack-loop.md), and waits before no try. `TestALateMachineRecoversWithinFiveSecondsFromOverloadsThatFollowEachTryAtOnce` holds it.
