# N-meter-8: over far, lossy paths a silent sag is blamed on the paths

## How it showed

An independent review of [N-meter-2](n-meter-2-slow-wire-far-paths.md) sagged two wires to a third, under a round trip of 120 ms and 0.5 to 2% loss. Eight runs had 15 steady waits, and 1 before that mend.

## Cause

Far phones keep the wire's queue shorter than their round trip. A third to a half of the probes then pass by luck, and the mend had asked that three in four wait.
In the run that was traced the wire's estimate never fell, and each path was rated at its share.

## What was tried first

Half of the probes are now enough while packets stand in a queue that is shorter than a round trip. On 32 runs the steady waits fell from 28 to 10, and the broken runs from 16 to 8.
The rest was left. Few paths rest on such a wire, so there are few probes.

- Half of the probes under a queue of any length: weak paths on a free wire had 169 segments two rungs under fair, where they had none.
- Keeping old verdicts longer, or asking for fewer: a third fewer waits at best.

## Fix

Probes are gone. A link now tries its wire, by comparing each path with itself, which no round trip blurs: see [N-meter-10](n-meter-10-sag-under-a-little-loss.md).

## Cost

That of [N-meter-10](n-meter-10-sag-under-a-little-loss.md).

## Tests

`TestASagIsSeenOverFarLossyPaths`, on 100 networks. About half of them failed before.
