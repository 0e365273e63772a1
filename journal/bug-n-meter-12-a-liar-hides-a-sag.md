# N-meter-12: one or two phones can hide the sag of a very small link

**This is open.**

## How it showed

An independent review simulated phones that stall exactly while their link makes a trial. On a link of eight viewers whose wire had fallen to a third, two of them hid the sag for nearly all of its length.
In one of two halls honest fans then had 14 steady waits. One such phone hid it for part of the time, and nobody had a steady wait. With 20 and 40 viewers the sag was seen.
The liars were told when a trial ran. A real phone would have to guess, and none has been tried.

## Cause

A trial sums what the paths with a backlog deliver. A path that stops cancels the speeding up of several others, and adds to the backlogs.

## What was tried

No fix was built. A cap on each path's weight would not do, since the liar has only an equal share of the wire. A median over the paths might.

## Cost

None.

## Tests

`TestBugOnePhoneCannotHideTheSagOfAVerySmallLink` is expected to fail. `TestBugOnePhoneThatStallsInTrialsCannotHideASag` holds, with 20 viewers.
