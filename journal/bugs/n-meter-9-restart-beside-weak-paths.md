# N-meter-9: a link that restarts beside very weak paths takes its wire for slow

## How it showed

With the mend of [N-meter-2](n-meter-2-slow-wire-far-paths.md), wild night 61 had 360 long stalls on six networks, and 166 before.

## Cause

A link restarts, and takes each path to carry 20 Mbit/s. Most carry a few hundred kbit/s, so their first probes wait for themselves, and their own queues seem to bear that out.
The wire of 22 Mbit/s is then rated at 7 for some seconds.

## What was tried

- A probe now allows for the time of one and a half packets at the path's rate, not one. On two networks of a hall of 60 weak paths, steady waits fell from 17 to 2. Wild 61 hardly gains, since its paths are not yet measured.
- Two packets: a wire that is slow from the start had 18 steady waits in place of 3.
- Not counting a path's first probes: this halved wild 61's long stalls, but a wire that is slow from the start went unseen, with 174 long stalls in place of 7.

## Tests

`TestWeakPathsDoNotMakeARestartedLinkSeemSlow`, marked as expected to fail.

## With trials in place of probes

It is still open under [N-meter-10](n-meter-10-sag-under-a-little-loss.md)'s design. The first probes no longer mislead, but very weak paths hold seconds in their own queues, so a trial takes long, costs their fans what they have in hand, and can err.
Trying more seldom, believing a fall only if the link had delivered more, and keeping a trial out of the slack each helped. With no trials at all, wild 61 still broke on one network of two.
