# N-meter-4: one phone could still outvote the probes of neighbours who rest seldom

## How it showed

In a test of the meter alone, one path in twenty acknowledges late and rests often. The others rest once a segment. The wire then seems jammed nearly all the time.

## Cause

[N-meter-1](n-meter-1-wire-slow-from-the-start.md) gives a path one verdict in 125 ms, which is still sixteen times as many as the others have.
A wire that seems jammed loses the guard of [F-A](f-a-standing-crowd.md), and one that was slow is not tried higher while it is idle. The verdicts alone lower no estimate.

## Fix

The wire keeps one verdict for each viewer, whatever its connections, and a new one replaces the last. It goes by the last twelve viewers, or four times as many as may be lying.
Three in four of those must have waited, so liars cannot jam it. To clear it they need an honest probe that passes.

## Cost

Each verdict searches a list of a third of the link's viewers. It was measured together with [N-meter-2](n-meter-2-slow-wire-far-paths.md).

## Tests

`TestOnePhoneCannotOutvoteOthersThatRestOnceASegment` and `TestAFewPhonesCannotOutvoteTheOthersProbes`.

## Attacked

A sagged wire can have only a few verdicts, so one phone that fakes a pass might clear it. An independent review simulated four sagging halls on four networks each, once with a phone whose probes always pass,
and once with one that seems to acknowledge every byte at once. No honest fan had a steady wait, or was two rungs under fair. No real phone told that lie.

## Since

Probes, and the tests of their workings, have been replaced by the trials of [N-meter-10](n-meter-10-sag-under-a-little-loss.md).
