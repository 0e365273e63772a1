# N-supply-8: on a machine that always wakes it late, a link stays at the lowest rung after an overload

## How it showed

In virtual time, a link that was always woken 10 ms late served every rung. After an overload of 3 s it served only the lowest, though its ticks took no time.

## Cause

An overload begins when ticks are 32 ms late, and ends only when they are under 8 ms (`core/link/meter/overload.go`). A machine that stays between the two keeps a link in whichever state it is in.

## Fix

The link finds out by trying. A second after it was last over 32 ms late, any less counts as on time, and the time that its ticks take decides how much it offers. If it is overloaded again within 30 s, it waits four times
as long before the next try, up to 64 s. That is the rule by which a link that is short of supply already came back (`meter.Hold`). So no state lasts in which a link that had just been started would serve more.

The time that ticks take was not made the only measure. A link whose core others keep full has short ticks too, and only its lateness shows that. To remember how late it was before would not help if the machine
had become late with the overload.

## Cost

A link that is truly short of time now also tries at up to 32 ms late, ever less often. On a machine that stays late, one that has been overloaded several times running may wait 64 s to recover.
In the simulation, 60 fans on two links with 0.012 to 0.05 cores had the same rungs within 0.12, and as many stalls, on two networks.

## Tests

`TestALinkThatIsAlwaysWokenALittleLateRecoversFromAnOverload`, and `TestALinkWhoseLatenessIsNotItsMachinesTriesAgainEverLessOften`.

## Attacked

An independent review found that the wait after repeated overloads still breaks the promise of 5 s. That is open as [N-supply-12](n-supply-12-late-machine-recovers-slowly.md).
